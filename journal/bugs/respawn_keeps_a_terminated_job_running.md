# Respawning kept a terminated job running

**Found by** a model that wrote none of the code, testing spares and launchers.

**How it showed.** Each rank handled SIGTERM by `exit(1)`. New processes took their places, and ran the job to status 0.

**Cause.** Only the status of the signal itself counted as obeying it.

**Fix.** After a request to end, any exit counts, unless the rank was left out. The launcher also makes a file in the join directory, by which its ranks know not to wait for new spares. They give up only if all survivors agree, so one machine of several can still be drained.

**Test.** `a_rank_that_obeys_a_request_to_end_is_neither_respawned_nor_waited_for` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** In a job that has outlived such a request, a rank that later exits for another reason is not respawned. One that dies of a signal still is.
