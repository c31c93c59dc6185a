# In atomic mode, the size showed part of a write

Found by a model that wrote none of the code, testing files.

**How it showed.** A rank saw hundreds of sizes during one write.

**Cause.** Asking took no lock.

**Fix.** It takes the lock. The fault test `lost_lock_holder` used this very bug to learn that the victim was inside its write, and now calls `stat` for that.

**Test.** `the_size_never_shows_part_of_an_atomic_write` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** The call waits for a writer.
