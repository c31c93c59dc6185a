# A restore undid the broadcast of a seed

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** After a crash before the first commit, survivors had the old seed and the spare the new one.

**Cause.** Survivors get their first values back, and a spare has none.

**Fix.** The next commit fails if all ranks had the same value in a small array after a collective, and only the new ones kept it. Sending the partner a checksum was rejected: the crash can come first. A first value that changes and is not shared by all ranks is not found.

**Test.** `ranks_that_have_agreed_on_a_seed_do_not_go_on_with_two` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
