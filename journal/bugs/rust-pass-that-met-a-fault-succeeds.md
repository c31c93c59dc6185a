# In Rust, a pass that had met a fault could finish the loop

Found by a model that wrote none of the code, testing the resilient loop. Case: `rust_pass_that_met_a_fault_succeeds`.

**How it showed.** Ranks printed partial totals with status 0.

**Cause.** Only the C binding remembered faults.

**Fix.** The typed API notes each failure that it returns. Commits, waits and the end of a pass look at those.

**Test.** `a_pass_in_rust_that_has_met_a_fault_is_run_again_whatever_it_returns` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** None known.
