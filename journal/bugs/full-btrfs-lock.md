# A full Btrfs disk left a file in atomic mode locked

Found by a model that wrote none of the code, testing files.

**How it showed.** Every later call failed after 9 s, even with room again.

**Cause.** Clearing the lock's mark is a write, which needs space there.

**Fix.** If that fails, the holder voids the mark by the file's date. So does a rank whose marking fails, since that changes the date too. Making the file's length the mark was tried first, but broke under a small `ulimit -f`.

**Test.** `a_disk_that_is_too_full_to_overwrite_a_byte_strands_no_lock` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
