# Spares replaced ranks that obeyed SIGTERM, so the job ran on

**Found by** a model that wrote none of the code, testing spares.

**How it showed.** A model handled SIGTERM by finishing its step and calling `exit(1)`. Spares replaced one rank after the other, and ran the whole forecast.

**Cause.** A spare outlives a request to end that the working ranks handle, and dropped it for good. That fix came after the last release.

**Fix.** The spare keeps the signal. If it takes a rank, it raises the signal as soon as the program has set its handler. That needs no launcher, and no guess at what the signal means.

**Test.** `a_spare_that_replaces_a_rank_which_obeyed_a_request_to_end_gets_the_request_too` in [spares.rs](../../tests/suite/spares.rs).

**Cost.** The handler may run long after those of the other ranks.
