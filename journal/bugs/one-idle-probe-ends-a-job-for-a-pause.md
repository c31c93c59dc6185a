# One probe ended a job during another rank's pause

Found by a model that wrote none of the code, testing the fix of loops of probes. Case: `one_idle_probe_ends_a_job_for_a_pause`.

**How it showed.** A single `MPI_Iprobe` failed while a rank was paused for 11 s.

**Cause.** That fix blamed a silent source at the first empty probe.

**Fix.** Probes must have come at most 2.6 s apart for 2 s, or have gone on for 7.2 s of the silence.

**Test.** `a_single_probe_does_not` in [node_agent.rs](../../tests/suite/failures/node_agent.rs).

**Cost.** A loop whose probes are further apart has its error 7.2 s later.
