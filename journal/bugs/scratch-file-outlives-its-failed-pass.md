# A scratch file outlived its failed pass

Found by a model that wrote none of the code, testing the resilient loop. Case: `scratch_file_outlives_its_failed_pass`.

**How it showed.** The repeated step counted the old values too.

**Cause.** Only closing deleted it.

**Fix.** Its first surviving rank deletes it before the next pass, also if the fault came inside the close.

**Test.** `a_scratch_file_goes_with_its_failed_pass_whichever_rank_is_lost` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One that only lost ranks had open still stays.
