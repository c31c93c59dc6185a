# A recovery dropped what Fortran had read ahead of a pipe

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A read after the loop got line 17 for line 2, with status 0. The fix for standard input had caused it.

**Cause.** Unit 5 was always rewound, so that it would forget the end of the file.

**Fix.** Only a unit that has met the end is, and that has nothing buffered.

**Test.** `fortran_keeps_what_it_has_read_ahead_of_a_pipe` in [streams.rs](../../tests/suite/recovery/streams.rs).
