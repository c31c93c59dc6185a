# The hook for MITgcm started again from a pickup that the run had overwritten

Cases: `mitgcm_hook_starts_from_an_overwritten_pickup`.

**Found by** a model that wrote none of the code, testing restarts.

**How it showed.** A job went on from `pickupSuff='ckptA'`, and lost a rank while its first pickup overwrote that. It started again from tiles of two steps, and ended with status 0.

**Cause.** If it found no later pickup, the hook left `data` alone and never looked at the one that this names.

**Fix.** It then fails, and names the cure, unless no file of that pickup has changed since the job's start.
The same reading showed that its numbered copy of a rolling pickup replaced an older experiment's pickup of that number. That now goes to `restart.N`.

**Test.** `it_fails_if_the_run_has_overwritten_the_pickup_that_it_began_from` and `its_copy_of_a_rolling_pickup_destroys_no_older_pickup_of_that_number` in [mitgcm_hook.rs](../../tests/suite/recovery/mitgcm_hook.rs).

**Cost.** Such a job ends.
