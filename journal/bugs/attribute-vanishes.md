# An attribute was missing while another thread set it again

Found by a model that wrote none of the code, testing the real system.

**How it showed.** `MPI_Comm_get_attr` found none in some reads.

**Cause.** The old value was removed, and the new one added, under two holds of the lock. Two setters could also both delete one value.

**Fix.** The value is replaced under one hold, and one call claims each value for the delete function.

**Test.** `attribute_is_set_again` in [interference.c](../../tests/programs/interference.c).

**Cost.** None.
