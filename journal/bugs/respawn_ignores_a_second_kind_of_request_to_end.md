# After a handled warning, `--respawn` replaced the ranks that SIGTERM ended

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** A model outlived SIGXCPU. SIGTERM later killed its ranks, each was respawned, and the forecast ran on.

**Cause.** The launcher compared an ending only with the first request to end.

**Fix.** It compares with each that it has passed on.

**Test.** `a_rank_that_dies_of_a_second_request_to_end_is_not_respawned` in [spares.rs](../../tests/suite/recovery/spares.rs).
