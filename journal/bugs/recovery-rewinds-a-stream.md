# A recovery rewound a stream under its reader

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A model that reads each record once and keeps it got the first records again, and ended with a wrong total and status 0.

**Cause.** An earlier fix put streams from before the loop back, for models that skip the steps that are done. The two kinds of model need different places, and make the same calls.

**Fix.** Neither is guessed at. The stream is parked beyond its end, and a read there fails the next commit. Comparing places at commits was rejected: it misses an early fault, and refuses models that seek.
A copy of the descriptor shows a stream that was closed where it was parked.
A model that meets the end and then rewinds or reopens is found out by later fixes, for [C](closing_an_input_fails_a_recovered_model.md) and [Fortran](parked_unit_that_is_rewound_at_its_end.md).

**Test.** `a_pass_that_reads_on_without_setting_its_place_gets_no_wrong_record` in [rollback.rs](../../tests/suite/recovery/rollback.rs). The test of rewinding in mishaps.rs now demands the exact output if the model rewinds, and the error otherwise.

**Cost.** The model that keeps its records was right in the last release, and now ends with an error at its first fault. It cannot be told from the one that skips, which was wrong.

**Tried again.** An independent trial showed that parking also moved C++'s `ifstream`, whose reads leave no trace. Such a stream is now left alone. No standing test has that.
