# MPI_Iprobe between other messages never heard that its source was lost

Found by a model that wrote none of the code, testing waits. Case: `iprobe_between_steps_never_fails`.

**How it showed.** There was no error 30 s after the source had been paused.

**Cause.** Only beats looked for silence, and they forget a probe once another request has started.

**Fix.** A probe that finds nothing holds its source against the view itself, [once probes have gone on](one-idle-probe-ends-a-job-for-a-pause.md).

**Test.** `nonblocking_probes_fail_for_a_silent_rank_however_many_or_seldom_they_are` in [node_agent.rs](../../tests/suite/failures/node_agent.rs).

**Cost.** A program that keeps probing for an optional message now has an error when its source is silent, as one that receives has.
