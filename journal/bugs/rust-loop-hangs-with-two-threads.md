# In Rust, a fault on one thread of a pass left the others waiting

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** The job hung after one crash.

**Cause.** The loop revoked only once the pass had returned.

**Fix.** A call that returns a fault in a pass revokes first.

**Test.** `a_pass_in_rust_that_has_met_a_fault_is_run_again_whatever_it_returns` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
