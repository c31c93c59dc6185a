# `shoal run` killed a stopped rank during a suspension

Case: `launcher_kills_a_rank_during_a_suspension`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A rank was stopped in `MPI_Finalize`. Once the others had finished, the launcher killed it.

**Cause.** Nothing told the launcher of a suspension.

**Fix.** A proxy that has a stopped rank reads its nodes' control blocks, and tells the supervisor.

**Test.** `the_launcher_kills_no_stopped_rank_during_a_suspension`, in `tests/suite/diagnosis/debugging.rs`. It fails without the fix.
