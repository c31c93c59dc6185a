# A failed respawn or a handled signal cost the job

Cases: `failed_respawn_kills_the_job`, `handled_signal_turns_off_respawn`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A missing executable had the survivors killed. After a handled SIGHUP nothing was respawned.

**Cause.** Any failure to start ended the proxy, and a request to end never lapsed.

**Fix.** A failed respawn is a warning. A rank is respawned unless it died of the request itself.

**Test.** `a_respawn_that_cannot_start_leaves_the_job_to_its_spare` and `a_request_to_end_that_the_ranks_outlive_leaves_respawning_on` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** None.
