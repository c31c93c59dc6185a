# A recovery replaced the first snapshot by a later one

**Found by** a model that wrote none of the code.

**How it showed.** Each snapshot got the hard link `latest`, the set-up's too. After a crash, the first held the state of step 20, with status 0.

**Cause.** [The fix for a set-up's hard links](links-and-a-repeated-set-up.md) gave the kept `latest` every other name of the set-up's new one, and never asked whether it had had them.

**Fix.** That fix is undone.

**Test.** `a_snapshot_outlives_a_link_that_has_moved_on_from_it` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** A repeated set-up's link to its series [lacks the records](../../tests/known/set_ups_hard_link_is_left_behind) again. The series itself is whole.
