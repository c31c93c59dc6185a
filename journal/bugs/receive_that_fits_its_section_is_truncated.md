# A receive refused a message that fitted its section, if that ended inside an element

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** A row of 6 reals, with a count of two records of 4, failed to receive 6 reals.

**Cause.** `reach::cut` rounded the count down to whole elements.

**Fix.** With a derived datatype, the C library [ends a receive's buffer](../../crates/mpi/src/address.rs) at the first byte that lies beyond the section. A longer message gives `MPI_ERR_TRUNCATE`.
That serves nonblocking, persistent and matched receives too. A first fix, in the bindings, served only contiguous datatypes, and is deleted.

**Test.** `a_receive_that_overstates_its_section_takes_just_the_messages_that_fit` compares 8,645 receives with those into a long array. Its program failed before.

**Cost.** A comparison for each receive with a derived datatype. An overstated blocking one makes a datatype for its section, where it made a copy. Neither was measured.
