# Survivors could not get a file's size in atomic mode

Found by a model that wrote none of the code, testing the fixes to files.

**How it showed.** `MPI_File_get_size` failed after a crash outside any call on the file.

**Cause.** An earlier fix made it take the lock, which is refused once any member has failed.

**Fix.** The size is given if the lock is free and unmarked, since no write is then half done.

**Test.** `survivors_get_the_size_of_a_file_in_atomic_mode` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).
