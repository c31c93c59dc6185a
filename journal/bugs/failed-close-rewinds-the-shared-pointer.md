# After a failed close, a late rank's shared write overwrote synced records

Found by a model that wrote none of the code, testing files.

**How it showed.** A rank that woke from a pause appended at offset 0, with status 0. In the loop, a late rank ended the job for a missing hidden file.

**Cause.** Rank 0 removed the hidden file though other ranks had yet to enter the close.

**Fix.** After a failed close it goes only once `MPI_Finalize` has succeeded, or the loop has cleared up. A sync also tells every rank how far the pointer has come.

**Test.** `a_shared_write_after_the_others_close_has_failed_overwrites_nothing` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).

**Cost.** A job that then fails leaves the hidden file.
