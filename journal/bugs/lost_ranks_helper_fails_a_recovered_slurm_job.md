# A lost rank's helper failed a Slurm job that had recovered

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The helper ended by itself after 18 s, well before the job. The job was FAILED.

**Cause.** Its 15 s were counted from its rank's end, and not from the job's.

**Fix.** The task of a crashed rank reports that end, and goes on passing on the helper's output. The job fails only if the helper is still there when the step is ended.

**Test.** `what_a_lost_rank_has_left_running_may_last_as_long_as_the_job` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.

**Cost.** Such a helper that never ends holds the step for 30 s after the last rank.
