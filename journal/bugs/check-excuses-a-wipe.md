# The check excused results that the set-up had wiped

Found by a model that wrote none of the code.

**How it showed.** A model cleared its series just after the protect. After a crash it ended on 120 for 180, with status 0 and no warning. ddb33aa3 refused it.

**Cause.** [The excuse for cells that only the set-up has written](../two-excuses.md) did not ask whether steps had written them before the checkpoint.

**Fix, in part.** A set-up that leaves one cell zero, or several with one value, is no longer excused. That is a test of shape. A full cure needs the values that the first pass's set-up left, which no record has. Putting the saved values back into the array itself would undo a halo that a later step may need.

**Test.** `results_that_the_set_up_has_wiped_are_not_excused` in [proof.rs](../../tests/suite/recovery/proof.rs).

**Cost.** A right model whose unused halo is uniform, and has changed, is refused, as on ddb33aa3.

## First values that differ from cell to cell

Those still passed: `check_excuses_results_that_the_set_up_has_overwritten`. Only the last option was built.

| Option | Why it lost, or won |
|---|---|
| Write the saved values back into the array | That is safe after all, since the digest shows that the first pass had just those. But a spare has no record, and nor has anybody after a fault at the commit. The rehearsal would then mend its own cells, and pass over those that the recovery had lost |
| Keep a bit for each cell that a step has written | It costs a comparison of all arrays at each commit, and misses the first interval |
| Excuse only cells that change in or after a call | One barrier before the slip defeats it, and it refuses a periodic edge that is copied within a rank |
| **Excuse only copies** | A halo gets what other cells have. Up to eight of the new values of the first rank that has any are looked for in that array of every rank's image, at another offset. The offset matters: on ranks that never write the array, the first values are still in place |

**Test.** `nor_are_those_that_it_has_overwritten_with_first_values`, and for a right model `an_unused_halo_that_the_set_up_fills_from_a_neighbour_is_no_forgotten_state`.

**Cost.** A ghost cell that no step uses, and that the set-up fills by extrapolation or from another array, is refused again, as on ddb33aa3.

**Open.** [An integer that is reset](../../tests/known/check_excuses_an_integer_that_the_set_up_has_reset) to another value than zero looks like a count of restarts, or the step at which the pass began. ddb33aa3 runs those. First values that recur in cells which no step has yet written pass for copies.

Later cases: `check_excuses_results_that_the_set_up_has_wiped`.
