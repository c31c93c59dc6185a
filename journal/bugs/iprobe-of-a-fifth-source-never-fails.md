# A loop of MPI_Iprobe never heard that its fifth source was lost

Found by a model that wrote none of the code, testing waits. Case: `iprobe_of_a_fifth_source_never_fails`.

**How it showed.** There was no error 30 s after the source had been paused.

**Cause.** Only beats looked for silence, and they watch four sources.

**Fix.** A probe that finds nothing holds its source against the view itself, [once probes have gone on](one-idle-probe-ends-a-job-for-a-pause.md).

**Test.** `nonblocking_probes_fail_for_a_silent_rank_however_many_or_seldom_they_are` in [node_agent.rs](../../tests/suite/failures/node_agent.rs).

**Cost.** One more comparison in a probe that finds nothing.
