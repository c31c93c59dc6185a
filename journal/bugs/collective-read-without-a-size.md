# A collective read of a device met a false end of file

Found by a model that wrote none of the code, testing files.

**How it showed.** `/dev/zero` and `/proc/version` gave a count of 0.

**Cause.** Reads were cut to `st_size`.

**Fix.** If that is 0, each rank reads by itself.

**Test.** `a_collective_read_gets_the_data_of_a_file_without_a_size` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
