# One open gave its ranks different files

Found by a model that wrote none of the code, testing files.

**How it showed.** While another program replaced the input, one open in 200 was mixed.

**Cause.** Different inodes were accepted under equal names, since some file systems number a file differently on each node.

**Fix.** If inodes differ, each rank checks that the name still leads to its file, and otherwise all open it again. Ranks of one mount may not write different files.

**Test.** `ranks_open_one_version_of_a_file_that_is_being_replaced` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** One more allreduce where inodes differ.
