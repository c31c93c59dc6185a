# Printing a write's error let lost output end in status 0

Found by a model that wrote none of the code, testing files.

**How it showed.** A macro printed the text of a full disk's error, and went on.

**Cause.** `MPI_Error_string` counted as handling.

**Fix.** It no longer does.

**Test.** `printing_an_error_does_not_handle_it` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** A program that prints the error of an optional file must set a handler.
