# A commit crashed beside another thread's write to a string

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A Fortran rank with `> log 2>&1` died of SIGSEGV in a commit.

**Cause.** A file's second descriptor was looked for among the units of `NEWUNIT=`, and `FNUM` crashes on one that internal I/O is using.

**Fix.** The standard units are tried first.

**Test.** `a_commit_with_both_outputs_in_one_file_outlives_another_threads_internal_write` in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** None. The search itself [was mended later](commit_crashes_for_a_file_that_is_open_twice.md).
