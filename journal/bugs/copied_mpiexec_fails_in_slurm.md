# A copy of `mpiexec` started nothing under Slurm

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After `scp -r`, `mpiexec` is a file and not a link. Each task then acted as a launcher, and failed.

**Cause.** The program looked at its own name before the word that makes it a task.

**Fix.** That word is looked at first, and is now `--shoal-task`, which is no program's name.

**Test.** `a_copy_of_mpiexec_starts_its_tasks` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.

**Cost.** None.
