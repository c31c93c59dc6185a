# A collective write dropped the program's `lockf` lock

Found by a model that wrote none of the code, testing files.

**How it showed.** Another process got the lock after a write with small holes.

**Cause.** Each mapping opened and closed the file.

**Fix.** The handle's own descriptor is mapped if it can be read. Otherwise a second is kept until the close.

**Test.** `a_write_with_holes_keeps_the_programs_lock` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** Such a write keeps two more descriptors for a file that is only written.
