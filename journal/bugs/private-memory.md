# Private memory passed its budget

Case: `idle_buffers_pass_memory_budget`. At full size the median rank had 8 MiB after three rebuilds, and the worst 14 MiB, against a budget of 4.

**How it showed.** Measured on emulated nodes, as the growth of `RssAnon` in the worst rank with nothing pending:

| Layout | After | MiB |
|---|---|--:|
| 6x4 | `MPI_Init` | 2.1 to 2.4, and now 0.3 to 0.5 |
| 6x1 | 16 transposes of 4 MiB | 3.1 to 3.2 |
| 6x1 | Those, and 16 early messages of 32 KiB from each rank | 8.3 to 8.5 |
| 6x4 | 16, 128 and 512 rounds of a transpose, a revocation and a shrink | 3.0, 3.8 and 5.3 |

**Cause.** Heaptrack found no leak, in up to 2,400 such rounds on 12 ranks and in 4 on 256. What it found alive was:

| What | Bound | Seen |
|---|---|---|
| Idle buffers for frames that may have to be sent again | 2 MiB | Full after any long transpose |
| Idle buffers for data that came early | 8 MiB | 0.6 to 1.0 MiB after transposes |
| Freed communicators, and tombstones of older ones | 64, and 4,096 of 32 bytes | 6 KiB for each of 12 ranks' communicators, and 8 KiB for each of 256 ranks' |
| Revocations that the agents are still passing on, with their members | As many as were made in that time | About 0.6 MiB, at hundreds a second |

Receive buffers are mapped apart, and so were read from `smaps`: 32 are kept, and up to 1.1 MiB of each can have been touched. The full-size run was not repeated. The pools' bounds allow its figures, but do not show which was full.

The scratch of large reductions was kept too, for each of the last 8 to 64 communicators that had made one.

**Fix.** Rank 0 gives back the 2 MiB with which it has measured the links. Early buffers, receive buffers and that scratch share one bound of 768 KiB, which is looked at whenever a call returns.
Beyond it they go back to the system, page by page, since `free` alone may keep them. After a burst of small messages the whole heap is trimmed. The service thread does none of this: it must not wait to change a mapping.
So the buffers for resending, which come back after a call has returned, have a fixed bound of their own, now 1 MiB.

**Test.** In `surroundings`: `rank_0_keeps_no_buffers_from_measuring_the_links`, which found 2,267 KiB before, and `buffers_that_are_kept_for_reuse_leave_a_rank_within_its_4_mib`.
Its program, on 6x1, in the worst rank (emulated):

| After | MiB before | MiB now |
|---|--:|--:|
| Transposes | 4.3 | 2.0 |
| Sums of 4 MiB on four communicators | 12.5 | 1.9 |
| Early messages of 32 KiB | 15.1 | 2.4 |
| Early messages of 1 KiB | 17.6 | 2.3 |

**Cost.** A call that needs more than is kept touches fresh pages each time. On 3x1 over loopback, on a busy machine, a sum of 1 MiB took 1.4 to 1.6 times as long, and one of 4 MiB 1.2 to 1.4 times (three pairs of runs).
The step, and transposes of 4 and 48 MiB, were as fast as before.
A program that gets hundreds of small messages early also pays for a trim of its heap each time. That was not timed.

**Attacked.** Only by its author, with more rounds of transposes and of early messages of 200 bytes and 4 KiB. A first bound of 1.25 MiB reached 4.2 MiB that way, by gaps in the heap, and the present one 3.7.
The run at full size was not repeated. Its tables and plans are larger, and may still pass the budget. On 513 uneven nodes [they do](../long-runs.md).

A second reader looked for a buffer that is given back while in use, and found none. What goes is only what the next call could have overwritten, and lent payloads are copied first.
A program checked every element of persistent and nonblocking sums, a user's operation, transposes of up to 4 MiB and early messages, all in flight together. It ran in one thread and in three, on three layouts, and was always right (emulated).

## Plans among scattered ranks

**How it showed.** On 513 uneven nodes, with 3,591 ranks placed at random, a rank had 4,544 KiB after a shrink. It had 3,348 before it.

**Cause.** What grows is not a table of nodes but a plan. Among scattered ranks, an ordered sum has a step for most ranks of the group. Heaptrack, in that job, found 646 KiB for the one plan of an 8-byte sum:
384 KiB in the list in which its steps were collected, and 262 KiB in the executor's copy. The closed group then kept its plans while the new one made its own. No other allocation of the first steps passed 200 KiB.

**Fix.** The executor takes the list, without its spare room, and makes no copy. A group that is closed drops its plans, since it will run no other call.

**Test.** `a_plan_is_held_once_and_goes_when_its_group_is_closed`, in which 200 plans of 40 ranks stand in for one of thousands. The heap of the worst rank grew by (measured, emulated nodes):

| KiB | Before | Now |
|---|--:|--:|
| In the first group | 1,461 to 1,485 | 865 to 885 |
| After three shrinks | 5,236 to 5,271 | 923 to 927 |

**Cost.** One more branch as a strand enters a round. Not timed.

**Still open.** The large trial passed in its one run since, on an idle machine, with 4,068 KiB of the 4,096 after the shrink (measured, emulated nodes). That is far less room than the 3,500 that had been calculated, and why was not traced.

**Attacked.** 1,200 communicators were revoked amid six kinds of nonblocking collective, with freed memory poisoned and the buffers unmapped as each call returned.
No rank crashed or had a wrong result (measured, on one node and on two emulated ones).

## A bound in bytes

**How it showed.** In that job each further size of sum added 262 KiB.

**Cause.** A lane kept 512 plans, whatever their size.

**Fix.** It keeps as many bytes as its largest plan has had, and 256 KiB more. Plans are dropped only between calls, roughly the oldest first.
The largest is not counted, or a model whose one sum is over the bound would plan it again at each step.

**Test.** Those of [plans.rs](../../crates/engine/src/coll/plans.rs) make the plans of 3,591 ranks placed at random on 513 nodes, and run none. The heap that rank 0's lane then held (measured):

| KiB | One size | 16, before | 16, now | 100, before | 100, now |
|---|--:|--:|--:|--:|--:|
| Sums of up to 800 bytes | 234 | 3,903 | 515 | 5,751 | 354 |
| Sums of 800 kB | 615 | 9,829 | 615 | 61,429 | 615 |
| All-to-alls | 77 | 1,225 | 307 | 7,660 | 308 |
| Scans of up to 800 bytes | 35 | 851 | 336 | 90,567 | 2,271 |

The test of 40 real ranks has lower limits. Its heap grew by 905 KiB without the bound, and by 519 to 565 in 30 runs with it (measured, emulated nodes).

**Cost.** Calls whose plans do not fit together are planned again. In that layout it takes 0.23 ms for a short sum, 0.38 ms for a long one and 2 us for a broadcast (measured, the best of 10).
So a model that uses three sizes of sum in turn pays that at each. About 120 plans of a broadcast fit, where 512 did.

**Attacked.** A second reader found no way to drop a plan that is in use: a lane drops plans only as it starts a call, and runs one at a time. A persistent collective holds no plan, and looks it up at each start.
Ranks need not drop the same ones, since a plan carries nothing from call to call. The half of shared memory and the counters' values follow from the calls alone.
A program mixed ten collectives of random sizes and roots, blocking, nonblocking and persistent, with up to 12 in flight, and checked every element.
All 12,998 calls were right, in six jobs of 5 to 40 ranks, three with a forced algorithm (measured, on one node and on emulated ones).

The trial of 513 nodes, which had only 28 KiB to spare, ended at 3,336 KiB of 4,096 at 5dcdeba (measured, once).

**Still open.** The bound is for each lane of each communicator, and one plan can be large by itself.
It leaves out the tables that a strand's writer has captured. The ranks of a node must replace the plans of uneven calls in step, so those are still bounded only in number.

Two tests show what is left, and are expected to fail. Among 32,768 ranks placed at random, the plan of one short sum takes 2,186 KiB (measured), so a few communicators pass the budget: see `plans.rs`.
And in [budget.rs](../../crates/sim/tests/budget.rs), 64 sets of counts on each of 16 communicators of 64 ranks keep 13.5 MiB more in a rank than one set does (simulated).
