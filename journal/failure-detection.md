# Noticing failures

*Superseded by [the present design](../docs/design/failures.md): one agent on each node now keeps heartbeats, in place of each rank's probes.*

**Problem.** Every survivor must get an error within 10 s, even while the member next to the fault is still
computing, and without disturbing 1,500 steps a second.

**Standing heartbeats or probes on demand.** The starting design had a watcher on each node, itself watched and
replaceable, with heartbeats among nodes. But the 10 s run from the *later* of the fault and the entry into the call,
so nothing need be watched until somebody waits. Probing only those that a rank waits for is not enough: it may be
waiting for a rank that computes, while a third is frozen. So a stalled call asks its neighbours in a spanning tree to
probe theirs. There is no watcher to replace, no traffic in a healthy job, and a node that is paused while nobody
needs it causes no error. The watcher was not built. The hails that came later, in [agreement.md](agreement.md), accuse
nobody of silence.

**Datagrams or connections.** Probes, news of errors and agreements use UDP, to local processes too. Any process can
reach any other without a socket for it, nothing queues behind bulk data, and the service thread has one descriptor to
wait on. The price is that a probe is no longer on the data path. So each answer carries the number of frames sent,
and frames that stay overdue are a broken link.

**Deaths.** A refused TCP connection confirms a death, locally or not, so pidfds were not needed. ICMP is only a hint,
since kernels limit its rate.

**Spreading the news.** Along the tree, a second fault just before the first is reported would restart the clock. So
errors flood along seats ±1, ±2, ±4, ..., at most 30 neighbours at 32,768 ranks.

**Measured** on the testbed with `accept faults`, on a busy machine: the last survivor had its error 2 to 24 ms after a
kill, and 6.5 to 6.9 s after a pause or any kind of cut.

## When a crowd waits for one member

A member gets no more of a shared core than each of those that probe it, so their number must be bounded
([endurance.md](endurance.md) has the measurements). Three ways were weighed on paper, and the last was built.

- **Probe more slowly.** 32,767 senders would still need 5,000 answers a second to get one each in 6.5 s.
- **Leave it to the tree.** That finds a silent member, but not a cut between two nodes that are not neighbours in it.
- **A deputy on each node** probes for all, in groups of more than 128. Cuts are between nodes, so its word is as good
  as a rank's own. After 1.5 s without a report the next deputy is asked, and after three the member itself.

The price is that only a rank's own probe shows overdue frames. Those take turns, so a dead connection under live
datagrams is noticed late when many on one node wait for the same member. A lone waiter always has the turn.

A wrong first version had a deputy keep quiet until the member had answered once. That sent everybody to a slow
member directly, just when it could least bear them.

For the same reason only three *heirs* go round a node's idle first rank, and only first ranks share suspicion.
`crates/sim/tests/sim/failures/waiting_crowds.rs` holds the 10 s at 1,024 members (simulated). The soak's groups are too small for any of this.

## Slow first packets

A healthy job sends no probes, so the first may find its path closed, and so may the answer. The tree's edges open from
both ends at once when all are in the call. News of a closure or an abort now takes that tree too, beside the overlay.

With first packets held for up to 3 s, 512x8 raised a false alarm in its first call (simulated): a probe outside the tree
waited for one way and then the other. Above 282 nodes such a probe now has up to 2 s more for its first answer.
Delays of over 6 s, or of over 3 s each way to a node that is not in the
call, cannot be told from a failure.

Shared suspicion spread to every node's first rank, and left each only 2.5 s for a probe of its own. In a crowd on more than 32
nodes it now ends with the witness's, and at first goes only one hop.
Before this, a run at 128x64 with 256 processes to a core accused a live rank 0, 14 s after a shrink (emulated). The
spreading is the likely cause, but that was not shown. The one run since was clean.

Both changes broke the 10 s, as a second reader's tests in `multitudes.rs` showed (simulated):

| Faults | Layout | Error, before | After |
|---|---|---|---|
| One behind a member that pauses for 6.4 s | 512x8 | 11.2 s | 9.2 s |
| Two witnesses stop just before they would accuse | 64x4 | 13.1 s | 7.6 s |
| The same | 512x8 | not run | 8.8 s |

A probe in an idle member's stead now gets the 2 s only once that member is back, and says that all its own probes are
answered. Probing earlier was rejected on paper: every slow path would set off more. And a suspicion goes beyond one hop
when about 5 s have passed, which a slow start seldom reaches. Each hop runs a probing period behind the last, the time that a
withdrawal takes to follow, so each witness that fails costs up to a second.
The first try raised false alarms at 512x8: a member that had stopped probing its witness never heard the withdrawal. The
allowance had been hiding that. A witness is now probed for as long as it is seconded.

## Links that nobody waits across yet

**Problem.** The audit's seed 497 had two ranks wait 11.5 s at a cut link. A link outside the tree was probed only once a
rank waited across it, and the first ranks at both its ends were still waiting for late ranks of their own nodes. So the
error came 6.6 s after the *last* of those entered. The soak could not see this: its oracle holds a cut to doom a call
only if it divides the whole group, since it does not know which links a plan needs. `crates/sim/tests/sim/links/broken_while_computing.rs` finds
out by running the call with nobody late.

**Options**, weighed on paper.

- **Probe the peers of the plan's later steps.** Exact, but blind when the ranks that use the link are themselves late.
- **Have late members plan the stalled call.** A signature does not hold enough to plan from, such as lists of counts.
- **Probe all pairs of nodes.** Complete, but quadratic, and it opens paths that a large network is slow to open.

The *survey* is the last up to 32 nodes, where no first packet is taken to be slow, and the first beyond. There a first
rank that has not entered the call uses its latest plans, since models repeat their calls. What that leaves is in
[the limits](../docs/promises.md#limits). The price is that a stalled call can fail for a broken link that it does not need,
as it always could for the tree's. No oracle objected, and none was changed.

A survey's probes carry no suspicion, judge no frames and convict half a second later than others. So a silent member is
still reported by its neighbours in the tree, and a busy connection gets no new judge.

| Layout, cut, late ranks | Longest wait, before | After |
|---|---|---|
| 4x2, 1-2, the second of each node by 6 s | 12.6 s | 7.1 s |
| 8x3, 5-6, two of each node by 15 s | 21.6 s | 7.2 s |
| The same, both nodes wholly | not run | 7.2 s |

These are emulated, on a busy machine. 30,000 ordinary seeds of the soak, 10,000 with black holes and 6,000 with every
kind of call passed, the slowest error after 9.3 s (simulated). Slow first packets still raise no alarm at 512x8
(simulated). No emulated job of hundreds of nodes has been run with the survey.

## Groups that only some members get

**Problem.** In the audit's seed 501 a damaged frame failed `MPI_Intercomm_create` in one half. The other half had the new
group, found that a member did not, and after 3 s took that for a free. `crates/sim/tests/sim/create/partial_failures.rs` damages one frame
inside each kind of creation, and showed the same false cause after a duplication, a split and both kinds of muster
(simulated). Only annexes were right, since they share their parent's verdict. By reading, it could be worse: a member that
tried again answered that it was still expecting a group, and so would have been waited for until the deadline.

**Options**, weighed on paper.

- **Found the group anyway, and close it.** A member whose call failed may know neither its name nor its members.
- **Take the parent's verdict.** Two halves have no parent in common, and the whole job's verdict may be old.
- **Name the call instead of the group.** All can do that before they enter. This was built.

A member that is asked about an unknown group lists its failed creations, and the asker looks for its own group's origin.
Musters have no call number, and on the whole job may be tried again with the same members. So the highest count of earlier
failures goes up the tree with the letters, and an old failure cannot be taken for the new attempt's.

A window's last barrier had the same fault in another form: the rank for which it failed freed the hidden duplicate. It now
closes it first, with the cause.

## The survey at any size

**Problem.** The survey missed two kinds of link: one that loses TCP and passes datagrams, and beyond 32 nodes one that no
first rank used, or that a new call needed between late nodes. `links.rs` showed both, on 4, 36 and 64 nodes (simulated).

The option that was rejected above turned out to be the sound one. A signature is too little to plan from, but a
collective and a byte count are enough for all calls without lists of counts, and they fit in the probe. So beyond 32 nodes
*every* rank surveys the partners in its own plan, and a late one makes that plan on its service thread. No rank does more than
the call would have it do, nor tests more than 32 nodes. After half a second the surveyed connections are sounded too, on
the call's own lane, so that opens none that the call would not. On up to 32 nodes it may open one to each other first rank.

What is left cannot be had without work that grows: a late rank's counts are not known until it calls, so any of its
node's links may be needed.

Somebody else read the rewritten `crates/sim/tests/sim/links/broken_while_computing.rs` against the old one, and found it stricter. Every old trial is
still there, with the same seed, times and count of errors. Black holes, more late ranks, new calls and a pause were added.

## A caller in the kernel

On 80 real machines of 64 ranks a healthy rank was accused, in the barrier before the transpose (**measured**, once). Its
program had spent 14 s preparing its buffers, which begins with one `mmap` with `MAP_POPULATE`. That holds the address
space's lock for reading. If a peer then sends, the service thread goes to map a receive buffer and waits for that lock, with
the probes unread. Our first reproductions on one machine passed, since nothing new arrived in them. One in which messages did
showed the thread in `vm_mmap_pgoff`, and gave the same accusation. That this was the cause on the 80 machines is inferred.

| Option | |
|---|---|
| A third thread that only answers, and never allocates | Covers every cause. But it is half as many threads again, and it would also answer for a library that had hung. Not built |
| A neighbour vouches that the process is using the processor | Nothing for a rank alone on its node, or where all are held up at once. Not built |
| **The service thread needs no new mapping** | Its 32 receive buffers are mapped at the start, and 16 MiB of its heap are opened. Neither has pages until it is used |

This leans on how glibc treats a thread's heap, and `one_rank_populates` holds it. It does not cover a thread that needs more
than that, such as one that starts a queued collective's first plan with a large scratch buffer.
