# Under Hydra with `-disable-auto-cleanup`, a task's second MPI program hung

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `sh -c './prepare && ./model'` waited until `SHOAL_STARTUP_DEADLINE`, or said that the launcher does not speak PMI-1.

**Cause.** The first program's `shoal-holder` reads the socket to see it close, and so took bytes of the second program's replies.

**Fix.** The first program marks the socket, and the second is refused at once. Without that option Hydra closes the socket at the first program's end, and so does Slurm's `pmi2`. There `MPI_Init` already failed at once, but said only "the launcher has gone". It now names this cause too.

**Test.** `a_second_program_is_refused_at_once_under_hydra_and_slurm` in [wrappers.rs](../../tests/suite/launch/wrappers.rs). It was seen to fail without the fix.

**Cost.** None.
