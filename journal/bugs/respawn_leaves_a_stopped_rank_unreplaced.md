# `--respawn` never replaced a rank that stayed stopped

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** One rank got SIGSTOP. The others left it out, waited for a spare until `SHOAL_OUTAGE_DEADLINE`, and failed.

**Cause.** Only the rank itself could tell its launcher that it was left out.

**Fix.** The other ranks tell theirs, which pass it on. Under `--respawn` a launcher kills such a rank, unless a `--fault` is yet to wake it.

**Test.** `a_rank_that_was_left_out_and_stays_stopped_is_respawned` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** A rank that a debugger holds is killed too, unless timeouts are suspended. The launcher of a node that has joined hears only from its own ranks.
