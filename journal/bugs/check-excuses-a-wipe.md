# The check excused results that the set-up had wiped

Found by a model that wrote none of the code.

**How it showed.** A model cleared its series just after the protect. After a crash it ended on 120 for 180, with status 0 and no warning. ddb33aa3 refused it.

**Cause.** [The excuse for cells that only the set-up has written](../two-excuses.md) did not ask whether steps had written them before the checkpoint.

**Fix, in part.** A set-up that leaves one cell zero, or several with one value, is no longer excused. That is a test of shape. A full cure needs the values that the first pass's set-up left, which no record has. Putting the saved values back into the array itself would undo a halo that a later step may need.

**Test.** `results_that_the_set_up_has_wiped_are_not_excused` in [proof.rs](../../tests/suite/recovery/proof.rs).

**Open.** Values that differ from cell to cell still pass, and so does an integer that is reset to another value than zero: [check_excuses_results_that_the_set_up_has_overwritten](../../tests/known/check_excuses_results_that_the_set_up_has_overwritten).

**Cost.** A right model whose unused halo is uniform, and has changed, is refused, as on ddb33aa3.

Later cases: `check_excuses_results_that_the_set_up_has_wiped`.
