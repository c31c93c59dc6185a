# A user's copy that was named for a date was removed with its run

**Found by** a model that wrote none of the code, as a lead from reading.

**How it showed.** `cp -r 3-* 2027-01-10` in a run's folder. The next job removed the copy.

**Cause.** The name parsed as checkpoint 2027 of one rank, from pass 0x10. So the folder seemed to have nothing of the user's.

**Fix.** A name is a checkpoint's only if Shoal would have spelt it so.

**Test.** `a_users_copy_in_a_runs_folder_stays_though_its_name_is_a_date` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** None.
