# A copy of `mpiexec` started nothing under Slurm

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `scp -r` makes the link `bin/mpiexec` a copy. In an allocation of several nodes every task then failed.

**Cause.** The launcher has Slurm run its own executable with the word `task`. Under the name `mpiexec`, that took the word for a program.

**Fix.** Such a copy uses the word `--shoal-task`.

**Test.** `a_copy_of_mpiexec_starts_a_job` in [slurm.rs](../../tests/suite/slurm.rs). It was seen to fail without the fix.

**Cost.** None.
