# `file_perm=0444` failed the open

Found by a model that wrote none of the code, testing files.

**How it showed.** The other ranks could not open what rank 0 had made.

**Cause.** It had its final permissions from the start.

**Fix.** Its owner may read and write until all have opened it.

**Test.** `a_new_file_gets_the_least_permissions_even_if_they_forbid_writing` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
