# In Rust, a job that has recovered fails at its first collective after the loop

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/rust_world_is_dead_after_the_loop) is expected to fail. No fix has been tried.

**Kind.** A healthy job ends. It takes one ordinary fault.

**Promise.** P106 and P103. docs/recovery.md: "Communicate only inside the loop, **or after it**", and `Job::world`: "All ranks of the job".

**What happens.** A rank is killed, a spare takes over, and `run_resilient` returns `Ok` on all three ranks. `job.world().allreduce_one(..)` then fails with `Revoked`
("rank 1 on node node1 has died"), for the fault that the loop has just recovered from. Status 1, every time. Without a fault the same program is right, so no test by its author shows it.
C, Fortran and Python keep the last pass's `MPI_COMM_WORLD`. No page says that Rust differs. The way on is to return the pass's communicator from the closure.

**Control.** No fault: total 300. Run it from the project's root, or name that as the second argument.

**Cause** (read). `Job::world` (crates/shoal/src/api/job.rs) always gives the communicator from `init`, which a recovery revokes. `run_resilient` (crates/checkpoint/src/resilient.rs) drops the rebuilt one.

**Suggested fix.** Have the loop store its last communicator as the job's world when it succeeds. `Job::layout` and `Job::set_algorithm` should follow.

**Last release.** Not run.
