# `MPIX_Exact_sum` matched the program's own allreduce

Cases: `exact_sum_matches_an_allreduce`.

**Found by** a model that wrote none of the code, testing mismatched calls.

**How it showed.** One rank's exact sum and the others' sum of 71 integers all succeeded, with wrong results.

**Cause.** It ran a plain allreduce, with that call's signature.

**Fix.** It has a `Purpose` of its own, which errors name too.

**Test.** `it_matches_no_allreduce`.

**Cost.** It no longer takes the short path of blocking collectives. Not timed.
