# A partition that was never sent had arrived

**How it showed.** A partitioned send was shorter than its receive, which MPI forbids. `MPI_Parrived` then said yes for partitions that still held their old bytes.

**Cause.** It asked only whether the message had come.

**Fix.** It returns `MPI_ERR_COUNT` for a partition that the message does not fill. The request completes as before, with the true count in its status.

**Test.** `a_partition_that_the_message_does_not_fill_never_arrives` in [requests.rs](../../tests/suite/messages/requests.rs). It failed before the fix.

**Cost.** None to a valid program.

**Attacked.** With real processes, and nothing broke. Valid calls still arrived: four partitions sent to six with gaps, empty ones, `MPI_PROC_NULL`, an idle request, and repeated starts.
