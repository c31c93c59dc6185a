# The batch script failed obscurely for a program of the last release

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With both releases installed, the job ended with `unrecognized subcommand 'srun'`.

**Cause.** The script takes the launcher that is beside the program's library, and that of 8e622f71 has no `srun`.

**Fix.** The script names the cause and the remedy, and the changelog has the step. It does not use the new launcher: the old library tells that nothing, so status 0 would have no evidence.

**Test.** `the_batch_script_names_a_launcher_that_is_too_old_for_it` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.

**Cost.** None.
