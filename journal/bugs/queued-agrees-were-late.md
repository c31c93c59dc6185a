# A queue of agrees missed the 30 s

**Found by** the project's own test, when [quick votes](quick-votes.md) were deleted.

**How it showed.** The last of 12,000 agrees on 4 nodes returned after 36 s (simulated).

**Cause.** Each was one run of Paxos, and the proposer's packets are rationed.

**Fix.** One run decides up to 32 agrees that every member has queued.

**Tests.** `on_an_open_group_thousands_end_in_time` in crates/sim/tests/sim/failures/many_communicators.rs. In votes.rs, each gets its own flags, and an outage comes in each millisecond.

**Still open.** The bound has only moved: `any_number_of_them_end_in_time` is expected to fail, with 70,000 on 16 nodes. Shrinks still run one at a time. It passes since [a decision refunds its packets](../agreement-tree.md).
