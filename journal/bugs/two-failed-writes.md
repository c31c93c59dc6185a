# Two failed writes put the pointer back by only one

Found by a model that wrote none of the code, testing the fixes to files.

**How it showed.** The repeated writes left a hole in the file, with no error.

**Cause.** Taking a move back counted as a later move.

**Fix.** Moves form a chain, and each failed one at its end is taken back.

**Test.** `two_failed_writes_both_put_the_pointer_back` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).
