# The audit forgave a kill in `MPI_Finalize`

Found by `make audit`, with seeds 15008 and 15009.

**How it showed.** A rank is killed while it waits in `MPI_Finalize`. The job has status 137, and `due_status` wanted 0.

**Cause.** The oracle was wrong. [The status is 0](../../docs/exit-status.md) only if every process was seen to exit with 0, or the job has recovered from its loss.
No agreement follows such a death, and the rank's last output and the rest of its program are lost.

**Fix.** The oracle demands 137 there, if the victim's launcher survives. It still accepts only one status.

**Test.** `test_status_zero_though_a_rank_was_killed_in_finalize`, and those seeds, which failed before.
