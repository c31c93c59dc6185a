# `MPI_Finalize` sent the program a SIGCHLD

Cases: `finalize_sends_the_program_a_sigchld`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** Behind a pipeline under Hydra, a program whose handler of SIGCHLD calls `wait` hung in `MPI_Finalize`.

**Cause.** A witness was started through an ordinary child of the rank.

**Fix.** A child that has no exit signal stands in between. The holder of Hydra's `-disable-auto-cleanup` caused the signal too, and is started in the same way.

**Test.** `finalizing_sends_no_sigchld` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).
