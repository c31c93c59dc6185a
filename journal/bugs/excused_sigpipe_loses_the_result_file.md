# A SIGPIPE that was excused lost the result file

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** Under `./model | head -1`, a model printed a line after `MPI_Finalize` and died of SIGPIPE before it had closed its result. The status was 0.

**Cause.** Shoal [excused that death](head-failed-a-finished-job.md), with no evidence that the program had done its work.

**Fix.** The rank's handler puts `/dev/null` in the place of the stream, and the program runs to its end.

**Test.** `a_finalized_program_runs_to_its_end_though_its_wrapper_has_stopped_reading` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).

**Cost.** That one write returns `EPIPE`, so a program that checks it may fail the job. One that prints without end after `MPI_Finalize` is no longer stopped.
