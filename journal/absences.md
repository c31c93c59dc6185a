# Holding the newer calls to the promises

*Superseded in part by [the present design](../docs/design/failures.md): agents' inquiries and probes have replaced the ranks' own.*

## Members that never come

Each of these was a documented limit, or a known fault. The seven tests of `crates/sim/tests/sim/failures/absent_members.rs` (simulated), and
the one for `MPI_Comm_idup`, failed before the fixes.

- **No deadline.** A late member sees from a collective's number that it is late. Neighbourhood collectives, musters and
  the swap between two leaders have no number, so there the waiter warns, and gives up. A stall spreads, and every rank
  would blame its neighbour. So an answer to a probe says whether its author is waiting too, and such a one is spared
  the warning, and the deadline for 6.5 s. No test reads the warning.
- **The `_from_group` calls** muster on the whole job's group, which any failure closes and nobody leaves. Founding the
  new group at once, under a hash, would need frames to be kept for unknown groups. Instead bad news travels along the
  muster's tree in place of the letters still owed, and a process that finalizes says so when probed. The price is that a
  member that is still computing can hold up the news.
- **`MPI_Intercomm_create`.** A leader with a valid `peer_comm` closes it, which the other leader sees. With an invalid
  one it knows nobody to tell. Nor can a group watch the other's members before their leader has named them.
- **A spare's group** now comes in parts of 8,192 members. The test is of the parts alone: no rebuild that large was run.
- **`MPI_Comm_idup`** runs its callbacks first. If one fails, the rank still joins the hidden barrier, and closes the result.
- **Revoked or failed.** ULFM wants every call to say "revoked" once a rank knows of the revocation, which it does by
  revoking, asking or being told so. A first try went by what the engine knew, and failed the test of shrinking an
  intercommunicator: the class of a collective's error depended on how soon another rank revoked. Now only point to point
  does that. A rank that is told there, and neither revokes nor asks, still gets the failure's class from collectives.

## Every kind of call under seeded faults

From seed 1,000,000,000,000 on, ranks also make the partial, uneven and persistent collectives, matched probes and
cancelled sends. Lower seeds have their old workload. All of this is simulated.

| Seeds, less 10^12 | Broke | Cause | Fix |
|---|---|---|---|
| 1516, 3379 and 19 more of the first 10,000 | No hang; 10 s | A cancellation was lost in a link that swallows TCP. Only receivers judged a link, and this one waited for nothing | Who is owed an answer also judges the way out |
| 992, 9482 | Refusal | A damaged frame closed an annex before it had a parent, which never heard | Attaching passes a verdict either way |
| 36892 | 10 s | A pull was lost likewise, and its sender, paused for 4 s, began to count late | As the first |
| 32575 | 10 s | A leader woke from 6.3 s of pause, answered, and only then sent into such a link, so the count began anew | A silence counts for a second after it ends |
| 35686 | No false alarm | See below | Go-betweens |

The workload's first draft was itself wrong: a rank counted as ready for a message, and computed for 15 s before it probed
for it. It now computes first. No oracle was loosened.

Seeds 0 to 49,999 and the first 50,000 of the new range then passed. The slowest error seen took 9.82 s.

**What 35686 found** has nothing to do with the new calls, and the other fixes hid it by moving its timing.
Process 6 finalizes early, and so coordinates
the job's end. It cannot hear node 4. Once the others have finalized it leaves out that node's two ranks, which lack only
the decision of their last agreement, in a group that 6 is not in. Either end of a broken link may have to go, but this
group had no broken link.

Now the coordinator of the job's end repeats each call to a silent member by way of a *go-between*, a member on another
node that answers. The hidden member is then simply heard, and awaited like any other. To Paxos that is one more lossy path.
Having members vouch for the hidden would have needed new state in every vote, and a rule for when it lapses. Shrinks and
rebuilds took no detour until [later](agreement.md#going-round-a-broken-link). The last test of `absences.rs` failed on all its 48
seeds before the change. With it, 20,000 ordinary seeds, 3,000 with black holes and 20,000 of the new range pass (simulated).

## Two test changes, read by somebody who wrote neither

**Wrong counts** (`crates/sim/tests/sim/collectives/uneven_counts.rs`), to which a finalize was added. *Acceptable, but it lost a case.* A rank that
ends without finalizing has died, so one that reports that is right, and promise 1 asks for an error, not for its class.
The assertion was unchanged. But nothing then covered ranks that exit on their error, as programs do. The test now runs
both ways. Without the finalize all must get an error, the first a mismatch, and the others that or a death.

**No second buffer** (`tests/programs/datatypes.c`), to which a round of plain calls was added. *Acceptable.* The bound and the
strided round are as they were, and a leak would show in that round too. Measured on 1x2 on a busy machine, four plain rounds
raised the peak by 21 to 23, 0.8 to 3.2, 0 and 0 MiB, and a strided one then by 0.25 MiB at most. So the second round's growth
is not the datatype's, and it ends. In either form the test would miss a copy that plain calls make too.

## Two more, read likewise

**Wrong counts, run both ways.** *Sound.* The first run and its assertion are as they were, so the second only adds. Its first
error must be a mismatch because nobody has ended by then.

**Computing before a matched probe.** *The first draft was wrong, and this is as strict.* The oracle starts its 10 s once both ends have
entered. A synchronous or long send cannot complete before its receiver probes, so the draft demanded an answer that MPI
forbids, or that nothing promises. The rank still computes, so messages still come before their probe, and receives that are
posted still compute afterwards.

## The false alarm at 192x64

The suspect was that a fruitless poll yields while it holds the lock, so that the service thread cannot answer probes. That
was true, and not enough. After 50 ms without news a waiter stops yielding and sleeps. A poll cannot sleep, and just stopped
yielding. So each rank spun through its whole time slice, and was mostly preempted inside the lock.

Measured on a busy machine: 6x64 emulated on one core, with barriers polled by `MPI_Test`.

| A poll | A barrier takes | False alarm |
|---|---|---|
| As it was | 2.6 to 11.3 s | In one of two runs of three barriers |
| Yields outside the lock | 3.3 s | By the third barrier of the one run |
| And goes on yielding while the core is shared | 0.11 to 0.22 s | None in eight barriers |

On a core of its own a poll still stops yielding after 50 ms, and so does not notice if the core is shared later. A blocking
wait is as it was. A test in `patience.rs` holds that a poll goes on yielding. That it does so outside the lock has none.

**192x64 still raises a false alarm.** It was run twice more, emulated on an otherwise idle machine, with `init flood=1,256` of the
fleet's trial. Both times all 12,288 ranks then shrank the group and finished, with no wrong result.

| Run | First barrier | The alarm |
|---|---|---|
| First | 8.3 s | The connection between two nodes' first ranks "lost data" |
| After the mend below | 8.1 s | Rank 0, the flooded one, did not answer for 6.5 s |

In the first, 90 first ranks spent from 2 to 15 s in one call. A process that runs so seldom answers its probes before it reads its
connections, and one such gap was enough to convict a sounding. A gap now counts for 3.5 s at most. `links.rs` shows the same
alarm without that (simulated), but that it was this run's cause is inferred.

The second is **open**. Its witness was none of rank 0's deputies, so probably those were too slow, and their clients went to
rank 0 themselves. That was not shown.

Whether polls are as fast on an idle machine was not measured. At a load of 160 to 210, in eight noisy runs of 1x2, a fruitless
`MPI_Test` took 139 to 196 ns, and 121 to 273 before. A polled barrier took 0.64 us at best, and 0.52 before, in an older build.
