# SIGTERM did not end the loop's wait for spares

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** The model's handler set a flag for its next step. The loop was waiting for a node to join, so no step ran.

**Cause.** The launcher called the wait off only once a rank had obeyed.

**Fix.** SIGTERM and SIGINT call it off at once if a crash awaits recovery, unless respawning has so far replaced every rank.

**Test.** `sigterm_ends_the_wait_for_new_spares_though_the_ranks_handle_it` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** A job that gets either signal during a recovery no longer waits for a node to join.
