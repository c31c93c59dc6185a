# A rank's departure can overtake its report of a mismatch

**Open.** Found by `making_a_group_against_a_wait_for_a_collective_is_a_mismatch`, which failed once in the suite at 63481701.

**How it shows.** Rank 1 makes a group while rank 0 waits for a barrier. Both should get `MPI_ERR_NOT_SAME`. Rarely rank 1 gets `MPIX_ERR_PROC_FAILED`. It is still an error, so no answer is wrong.

**How often** (measured, 160 jobs side by side on a busy machine). Once in 80 runs at 8c0cde75, and never in 80 at 63481701. So it is older than the changes between those.

**Cause** (inferred from the code, and not traced). Rank 0 finds the mismatch, closes the communicator and enters `MPI_Finalize`. The closing travels by the agents, and its answer that it has left by the channel.
If the answer comes first, `CreateFromGroup::listen` blames the departure.

**To try.** Have that answer carry the communicator's error, if it has one. The test is right, and stays as it is.
