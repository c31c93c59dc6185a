# A job that has finished fails if a node is cut off in `MPI_Finalize`

It is open, and [its test](../../tests/known/finished_job_fails_in_finalize) is expected to fail.

**How it shows.** Rank 2 waits in `MPI_Finalize`, and is cut off for good. Ranks 0 and 1 finish 2 s later, and succeed. Rank 2 gets an error, and the status is 1.

**Why no fix is possible.** Take a second run, in which rank 0 crashes just after the cut. Nothing reaches rank 2 in either run, so its call ends alike in both.
In the second it must fail, since success means that every rank has finished. Nor may it wait, since a fault holds it up no longer than a collective.

The launcher could overlook that error, as it knows that the others finished. But the rank's program has had it, and may have skipped what comes next, such as writing its result. A status of 0 would hide that loss.
