# In Rust a second resilient loop was not refused

Found by a model that wrote none of the code, testing the resilient loop. Case: `rust_second_loop_is_not_refused`.

**How it showed.** After a crash in the second loop, the spare ran the first loop's code. The result was 2505 for 3000.

**Cause.** Only the C binding had the check.

**Fix.** The check is in the crate.

**Test.** `a_second_loop_in_rust_is_refused` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** A Rust program with two loops, which the manual forbids, must join them.
