# `MPI_File_close` dropped the error of close(2)

Found by a model that wrote none of the code, testing files.

**How it showed.** A mount that uploads on closing had no room. Every call succeeded, and the store had nothing.

**Cause.** Descriptors were closed when the last reference went, and the result was thrown away.

**Fix.** Close and finalize close a copy of the descriptor before the ranks compare results. Linux asks the file system at every close.

**Test.** `an_error_that_only_closing_reports_fails_the_close_on_all_ranks` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** Two system calls.
