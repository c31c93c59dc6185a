# A wrapper that used descriptor 4 made a Slurm job's status wrong

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With `exec 3>&1 4>&2` in a wrapper, a job that had recovered got 137, and one whose ranks had all crashed got 0.

**Cause.** A task offered the socket for its rank's statements under the number that it happened to have, which was 4. The emulated network had 3.

**Fix.** Both have numbers from 10 on, as the other descriptors of Shoal's launchers do.

**Test.** `a_wrapper_may_use_the_descriptors_that_a_shell_leaves_to_it` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.

**Cost.** None.
