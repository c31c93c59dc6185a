# A recovery moved the writes of a stream by a gigabyte

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A C stream or a Fortran unit that had grown its own file and gone back to its start wrote at 1 GiB after a recovery, with status 0.

**Cause.** A writable file that had grown was guessed to be [an input that another program appends to](input_that_has_grown_is_not_parked.md), and was parked.

**Fix.** The guess is gone.

**Test.** `a_recovery_leaves_a_stream_that_has_grown_its_own_file_in_place`, in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** The bug that the guess was for is open again.
