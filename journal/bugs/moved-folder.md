# The shared pointer started again after a folder was moved

Found by a model that wrote none of the code, testing files.

**How it showed.** After `mv out out.old; mkdir out`, 150 of 400 synced records were overwritten.

**Cause.** Each call opened the hidden file by its path, and made it if it was missing.

**Fix.** It is opened only in the folder that first held the file, wherever that is now, and never made twice by one rank. Whatever else may part the ranks, sync, close and each call that sets the pointer check that the places given out add up to no more than it has moved. The test first failed on that check: a rank noted the folder after the open's last collective step.

**Test.** `the_shared_pointer_follows_a_folder_that_is_moved` and `losing_the_hidden_file_is_an_error` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** Three system calls for each use of the hidden file, and one or two small allreduces for each sync and close.
