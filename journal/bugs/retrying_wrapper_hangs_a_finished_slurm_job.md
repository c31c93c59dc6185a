# Under Slurm, a wrapper that started its lost rank again kept a finished job running

**Found by** a model that wrote none of the code, trying [the fix](former_spares_wrapper_is_killed_with_status_0.md) that caused it. No release had it.

**How it showed.** With `until ./model; do sleep 1; done`, a job that had recovered and finished held its nodes until it was cancelled.

**Cause.** The launcher waited for any wrapper whose program had ended. Slurm serves no second program, so this wrapper never ends.

**Fix.** A program tells its task before it calls Slurm. The wrapper is no longer waited for once it has started another.

**Test.** `nor_does_it_under_slurm` in [wrappers.rs](../../tests/suite/launch/wrappers.rs). It was seen to fail without the fix.

**Cost.** One more line from each rank to its task. A wrapper that tries an MPI program before it saves files is killed 30 s after the job's end, as in the last release.
