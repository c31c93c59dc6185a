# Under Slurm, a bad `-wdir` was blamed on the program

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** Each task said that the program was not found.

**Cause.** Only `shoal run` checked the directory.

**Fix.** Whoever fails to start a program checks it, and names it and the host.

**Test.** `a_missing_working_directory_is_named` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.
