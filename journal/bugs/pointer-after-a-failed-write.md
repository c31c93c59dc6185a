# A failed collective write moved only some ranks' pointers

Found by a model that wrote none of the code, testing files.

**How it showed.** One rank gave a bad count, all repeated the row, and every later row was mixed.

**Cause.** Nothing put a pointer back.

**Fix.** A failed call does, and a failed request does when it is collected. Doing that on the file's thread would have made the next call's place depend on timing. An ordered call sets the shared pointer only on success.

**Test.** `a_failed_collective_write_moves_no_pointer` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** A program that skips a failed record must seek past it.
