# A wrapper's clean-up hid the status of the first cause

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With `./model; status=$?; sleep 1; exit $status`, a job whose rank had SIGSEGV ended with 1, and not 139.

**Cause.** The survivors' abort fixed the status before the launcher had seen the wrapper end.

**Fix.** A rank that crashes or exits tells its launcher the status as it ends.

**Test.** `a_wrappers_clean_up_does_not_hide_the_first_cause` in [wrappers.rs](../../tests/suite/launch/wrappers.rs). It was seen to fail without the fix.

**Cost.** None.

**Still open** ([test](../../tests/known/wrappers_clean_up_hides_the_first_cause)). A rank that gets SIGKILL can tell nothing. Under Slurm its word can also be behind megabytes of its output. The job then fails with 1.
