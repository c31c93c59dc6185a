# A kept group lacked the replaced rank

Found by a model that wrote none of the code, testing the resilient loop. Case: `kept_group_loses_replaced_rank`.

**How it showed.** A sum left that rank out.

**Cause.** The group still listed the dead process.

**Fix.** Each pass puts the spares into all groups.

**Test.** `a_spare_takes_its_place_in_the_groups_that_survivors_have_kept` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** None known.
