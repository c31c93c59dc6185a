# A commit wrote out only one of the units of a file

Found by a model that wrote none of the code, testing the clients.

**How it showed.** With a second unit reading the file, the records from before the confirmed checkpoint were lost, with status 0.

**Cause.** `INQUIRE(FILE=)` goes by the inode, and so names the same unit for each of the file's descriptors.

**Fix.** The answer is checked with `FNUM`. If it is wrong, all numbers are tried. `FNUM` crashes for a unit that internal I/O has left over, so [those are skipped](commit_crashes_for_a_file_that_is_open_twice.md).

**Test.** `a_commit_writes_out_each_unit_of_a_library_that_was_loaded_locally`, in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** A commit looks up 135,000 numbers for each descriptor that is no unit but has the file of one. That was not timed.
