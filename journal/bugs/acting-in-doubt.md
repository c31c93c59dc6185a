# A rank in doubt did too much in a collective, and too little in an abort

Cases: left_out_rank_succeeds, fatal_error_does_not_end_job.

**How it showed.** A rank that had been left out woke behind a cut, and its barrier succeeded though it had failed on all others. And while most of a job
was stopped, a fatal error or `MPI_Abort` ended one rank, and its neighbours ran on for ever.

**Cause.** A rank that hears less than half of the job cannot know whether it was left out. After 0.3 s it ran its collective anyway, whose inputs were waiting in its sockets.
Its abort told nobody, to spare a majority that may have gone on. That also spared the ranks that were in the same doubt.

**Fix.** In doubt, a collective starts only once all its members are heard, and fails if one turns silent first. A call that makes a communicator checks the new one's members.
An abort in doubt goes into the ledger with a mark. A node takes it only if it is in doubt too and hears the author, and its ranks then exit without telling the launcher.

left_out_rank_keeps_succeeding stays as it is: a group that lies wholly on one side has no failed member that it could know of, and carries on.

**Test.** `tests/suite/failures/cut_off_ranks.rs`.

**Cost.** In doubt, starting a collective with a member that is not heard blocks for up to 8 s, even if the call is nonblocking. A member that is sure pays nothing.
An abort in doubt also ends the idle spares on its side. The view and the ledger each have a new field.

**Attacked.** A second reader read the handling of an abort in doubt for exact halves, a heal and an evicted author, and found nothing. Its tests also pass on two busy cores.
