# A commit succeeded though it could not write out a Fortran unit

Case: `commit_overlooks_a_lost_fortran_write`. Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** The disk filled up. The job ended with 0, with 256 records of 1,000 and no checkpoint left.

**Cause.** gfortran's `FLUSH` drops the results of its writes, so its status was 0.

**Fix.** `errno` is cleared before the flush and read after it. A C stream whose `ferror` is set also fails the commit, since glibc has dropped the buffer that it could not write.

**Test.** In [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix: `a_commit_fails_if_it_cannot_write_out_a_unit` and `a_commit_fails_if_a_stream_has_lost_a_buffer`.

**Cost.** A program that has handled an error on a stream must call `clearerr` or close it before the next commit.

**Not covered.** A write that gfortran loses in one of the program's own statements, if the disk works again by the commit.
