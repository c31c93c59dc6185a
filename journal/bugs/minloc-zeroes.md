# MINLOC and MAXLOC gave the wrong index among zeroes

Case: `minloc_of_signed_zeroes_wrong_index`.

**How it showed.** MINLOC of (+0, 0), (-0, 1), (+0, 2) gave index 1. To MPI the values are equal, so the lowest index wins.

**Cause.** Pairs were compared by the order of MIN and MAX, which puts -0 below +0.

**Fix.** The zeroes are a tie. Their signs decide only between equal indices, so the result still does not depend on the route.

**Test.** `zeroes_of_both_signs_are_a_tie_in_any_order` in `crates/os/src/reduction/tests.rs`.

**Cost.** Two more comparisons for each pair. Not timed.

**Attacked.** A second reader only read it. Pairs are ordered by value, then index, then sign. That is a total order, so the route cannot matter.
