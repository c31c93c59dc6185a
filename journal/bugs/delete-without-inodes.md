# Deleting needed a free inode

Found by a model that wrote none of the code, testing files.

**How it showed.** The deletion failed, the program ignored that, and the new result ended in the old one's tail.

**Cause.** It made a folder or a link first.

**Fix.** If no folder can be made, the file is renamed within its own. The link is deleted.

**Test.** `deleting_needs_no_free_inode` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** See [the stalled deletion](stalled-deletion.md).
