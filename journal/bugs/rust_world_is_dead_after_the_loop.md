# In Rust, the world was revoked after a loop that had recovered

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** `job.world().allreduce_one(..)` failed after the loop, for the fault that the loop had recovered from.

**Cause.** `Job::world` always gave the communicator from `init`. Nor did the loop check that it was given that one, so a duplicate hid that the program had communicated before.

**Fix.** The loop's last communicator becomes the world, and the loop refuses any other than the job's.

**Test.** `a_rank_in_rust_that_was_left_out_writes_no_buffer_and_the_world_outlives_the_loop` in [streams.rs](../../tests/suite/recovery/streams.rs). `the_loop_in_rust_takes_only_the_world` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
