# An ordered write and another thread's shared write got the same bytes

Found by a model that wrote none of the code, testing files.

**How it showed.** Up to 306 of 2,000 records were missing, with no error.

**Cause.** Nothing was locked between reading the pointer and setting it.

**Fix.** One mutex covers both. It is taken only once all ranks are in the call, since a late rank may be waiting for the other thread.

**Test.** `an_ordered_write_and_another_threads_shared_one_get_different_places` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** The threads take turns.
