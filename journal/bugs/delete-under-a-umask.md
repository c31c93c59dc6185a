# Deleting failed under `umask 177`

Found by a model that wrote none of the code, testing files.

**How it showed.** Every deletion failed, and old data stayed in a new result.

**Cause.** The umask left the trash without the right to search it.

**Fix.** That right is added.

**Test.** `deleting_works_under_any_umask` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** One system call.
