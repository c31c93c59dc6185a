# A process that was respawned during an outage gave up

Case: `process_respawned_in_outage_gives_up`. Found by a model that wrote none of the code, testing spares.

**How it showed.** A rank crashed in an outage of 14 s. Its replacement left after 10 s, and the job failed for want of a spare. The other way round, when all ranks had crashed, their replacements kept the launcher for 10 s.

**Cause.** A newcomer took 10 s of silence for the job's end.

**Fix.** The end needs evidence: every node's host says that the agent's port is closed. A respawned process waits out mere silence. A newcomer keeps off the ports that agents have had, if the range has room.

**Test.** `a_respawned_process_waits_for_a_job_that_is_silent` and `a_respawned_process_does_not_wait_for_a_job_that_has_ended`, in `tests/suite/recovery/spares.rs`. Both fail without the fix.

**Cost.** If the job has failed, and a host is off or a firewall drops the refusals, a process that was respawned just then waits for the deadline, and not for 10 s.
