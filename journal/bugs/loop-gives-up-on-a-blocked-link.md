# The loop gave up after a minute if only TCP was out

Found by a model that wrote none of the code, testing the resilient loop. Case: `loop_gives_up_on_a_blocked_link`.

**How it showed.** The fifth rebuild was refused, and that ended the job.

**Cause.** The loop did not call again.

**Fix.** It does, until `SHOAL_OUTAGE_DEADLINE`.

**Test.** `the_loop_waits_for_a_broken_link_as_for_any_outage` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** A link that never heals ends the job later.
