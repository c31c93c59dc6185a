# Two sides of a partition evicted each other

Cases: both_sides_of_partition_go_on, left_out_rank_aborts_survivors, deaf_node_evicts_healthy_ranks, left_out_rank_never_learns,
partition_spoils_spares, small_comm_takes_healthy_rank_with_it, survivors_cannot_shrink_other_comm.

**How it showed.** Both sides of a cut got a working group from one shrink, and different flags from one agree. A deaf node pushed out healthy
ranks. A rank that was left out never learnt of it, and its abort ended the survivors. A healthy rank failed for good because its partner in a pair had frozen.

**Cause.** A quorum was counted in one communicator, but its evictions held in the whole job. Two communicators can have their majorities on different
sides. Ledgers then ignored each other's evictions for good, and each exception that was added for this had a hole of its own.

**Fix.** Only the job evicts, by one series of votes in which more than half of its living ranks take part. An agreement waits for every member that has not failed,
and asks for a vote if one is silent. [The design](../../docs/design/failures.md#only-the-job-evicts) has the rule and its proof. Authors of evictions, ignored evictions,
abstention, outvoting and both kinds of a communicator's quorum are gone.

It would have been less work to forbid evicting while a node hears less than half of the job. That is no quorum: a node in the middle can be heard by one side and
then by the other, and both then evict.

**Test.** `agent::tests::votes`, and the simulator's seeds from 4000000000000 on (`crates/sim/tests/sim/recovery/overlapping_groups.rs`), in which overlapping communicators agree and shrink on both sides of cuts
that move and heal. On the old rule 111 of its first 1,000 seeds fail (simulated). `make planted BUGS=communicator-evicts` plants the heart of the old rule again.

**Cost.**
- Protocol: the ledger holds the state of the votes, and there are four new packets. One has gone.
- Speed: an agreement that evicts, and a rebuild that takes spares, make three more round trips, two of them with half of the job. Other agreements make none. Not measured.
- Availability: a group whose majority is on the smaller side of the job, or on one of two exact halves, can no longer go on. Ranks that have finalized count in the job's majority, and so
  do silent ranks that no group has left out. The dead no longer count for their node. In return a group goes on with less than half of its members if the job's majority is with them.

**Attacked.** A second reader held the proof against the code: electors that die or withdraw within a term, spares without a vote, a takeover of the agent, merged motions and
exact halves. It found no way for two sides to go on. It did find [a hang and needless withdrawals](waiting-for-the-chair.md) behind a chair that fails.
On 512 agents a shrink that evicts two silent nodes took 1 s, or 4.75 s with a tenth of all packets lost. The chair, which also proposed, sent 2,300 and 3,600 packets in 5 s (simulated).
The simulator's oracle now excuses more where a rank that has left its groups is cut off. That is the cost above, and no more. The planted bug of stale accepts was
rightly dropped: an old aye is a valid vote, and the margin decides whom a motion names.
