# A relative seek undid another thread's write

Found by a model that wrote none of the code, testing files.

**How it showed.** Up to 262 of 200,000 records were overwritten.

**Cause.** The pointer was read and stored under two holds of its lock.

**Fix.** One hold covers both.

**Test.** `a_relative_seek_undoes_no_write_of_another_thread` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
