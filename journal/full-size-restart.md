# The transpose and the restart among 32,768 processes

**Questions.** Does a restart by keepers work among 32,768 ranks, and how soon after a frozen machine do they step again with their state? How much of the network's own limit does a transpose use there, and what does it do to a step? On what do the cores spend that time?

**Why not on one machine.** It holds about 10,000 ranks, and half as many with keepers. **The smallest cluster** has 64 machines of 8 cores and 32 GiB, for 512 ranks each with 12 MiB to send, and one more for the spares.

**Method.** [bench/anatomy](../bench/anatomy/README.md), on virtual machines whose traffic goes through tunnels, with 64 ranks to a core. Their hosts have other tenants, who took up to 62% of one machine's cores, and a first touch of a page is dear there.
`outlive` protects 64 KiB a rank, and one machine is stopped by SIGSTOP in the middle of a transpose. Slow nodes are not replaced, so that the spares stay. All figures are **measured**, in one run each, unless marked.

## At 63481701: right, but slow, and out of memory

| 512x64, two runs | s |
|---|--:|
| From the launch to the first step. A job without keepers takes 4.4 | 49 |
| A commit, until it is confirmed | 14, 12 |
| From the freeze until all had their state again, and had taken a step | Not within 60; 59.7 and 61.4 |

Every rank's state was right. But the second run then ran out of memory in its transpose, since its keepers had grown to about 50 MiB each. Nothing on one machine had shown any of this. A profile of three machines and their free memory gave the causes.

| Cause | Mend | By itself |
|---|---|---|
| One variable numbered the machines. Each keeper held a map for each rank that differs from rank 0, and a second set when the spares were told | Runs of ranks that are alike, with the difference left encoded | 32,256 maps of about 600 bytes become 63 short entries (counted) |
| Each fence of a model's start is an allgatherv. The cost model added up the ranks' counts for each part of each variant | The counts' running sums, by ranges of ranks | Choosing takes 0.5 ms for 10 at 512x64, and 1.1 for 43 at 1,024x192. With cyclic placement, 5 for 36 (the planner alone) |
| A commit's copies went by an alltoallv with tables of all ranks | A listed form of that call | 47 KiB and 0.16 ms a rank, for 3.2 MiB and 5 ms (the planner alone) |

**Not built.** A gather by a scan and a bitwise allreduce would need no table of lengths, but what is left of the planning is 1 ms. A keeper still opens every rank's difference once, so a long value that differs takes memory for a moment.

## At 71ee9c5e

Other machines of the same kind, and a release build. [The fleet trial](../tests/fleet/README.md) gave the times of errors and of a shrink. **Only the aim for errors holds.**

| | Aim | 512x64 | 1,024x32 |
|---|---|---|---|
| The last of 32,256 survivors' errors, after a frozen machine | 10 s | 7.9 s, in a transpose | 7.5 s, in steps |
| All stepping again after a shrink | | 12.6 s | 12.0 s |
| All stepping again on spares, with their state | 25 s | **49.7 s**, and every state was right | **Not seen:** see below |
| A commit, until it is confirmed | | 6.3 s | 15 s |
| From the launch to a resilient job's first step | | 50 s | Never, and then 74 s |
| A transpose's share of bare TCP's 715 Mbit/s | 85% | **23%, and it did not finish** | Not run |
| A step beside it, over one alone | 3 | Not recorded, since the run failed. Its 60 steps fitted into 250 s, which is under 3.8 | Not run |

Each run had a time limit, since the machines were lent for a fixed time. It ended the resilient jobs, and the first fleet trial, in their second transposes, so **no whole transpose was checked at this size on this code.**
The judge blames that ending for errors with no fault, and for 26 refusals of up to 4 s. In the second trial it counts only 40 ranks that were still in `MPI_Finalize` at the limit, some 7 s after the last phase.
One more launch never started its ranks, just after the flood below. That was not traced.

### Where the time went

| 64 machines, 512x64 | Start-up | 15 steps alone | The leg | Bare TCP, times four |
|---|--:|--:|--:|--:|
| Half, 90% and all of the machines had finished, s | 4.5, 5.0, 6.7 | 20.3, 20.4, 20.8 | It failed after about 250, with 80% sent. The limit is 75 | 56, 73, 75 |
| Cores: in programs; in the kernel; idle; taken by the host | 6%; 30%; 57%; 7% | 17%; 18%; 54%; 11% | 29%; 36%; 26%; 9% | 1%; 10%; 80%; 9% |
| Taken by the host: from the worst machine | 49% | 69% | 61% | 49% |
| A machine sent, Mbit/s | 2 | 10 | 165 | 715 |

A step alone took 1.1 s, and 2.5 s at worst. Its last rank waited 59 ms, and was always on one of six machines. 63481701 sent about as fast, on the first set of machines.
**An earlier build [took 94 s](../bench/README.md) for such a transpose,** with bare steps, on 51 other machines. The two were never run on the same ones, so a loss since then cannot be ruled out.

- **The last were last because their hosts took half of their cores.** The two worst machines were idle for 8% of the leg, and the average one for 26%. Credit ties the rest to them.
- **The failure was a false alarm.** One machine's watcher got no core for 4.7 s. Of 489 links that then seemed stuck, 482 were that machine's, and the job ended for a broken one. No result was wrong.
- **What stands in the way is waiting among 64 ranks to a core.** In a profile of an ordinary machine, yielding and switching took about a quarter of the time, the library's code a quarter, and the tunnel 5%. Its busiest functions are the ones that poll, and not the ones that copy.
- **The restart's 50 s were not profiled again.** Noticing takes 8 s and the lease 3.5. In the first profile, starting the models took 20 s and restoring 11, and first touches of pages were the largest item.

### On 1,024 nodes the keepers flooded the links

Twice a resilient job did not begin within two minutes. Over 13,000 links seemed stuck, and nodes waited for a quorum. A job without keepers started in 5 s.
The ranks' differing variables came to 1.6 MB, and the only plan for an allgatherv of over 1 MiB sends from each node to every other: a million connections through 64 tunnels.

The keepers now gather in pieces of 256 KiB, for which the planner takes a few rounds. With that, in a draft build, the same job began after 74 s, committed and stepped. Some links still seemed stuck for a while, and nobody knows why.
The machines' time ran out some 40 s after the freeze, before a restart was seen. 512x64 was not run again.

**1,024x192 was not simulated.** The nearest run is [73 nodes of 192](bands.md#other-jobs).

**Next:** the release beside this code on one set of machines; a ring for long allgatherv, which a program's own calls lack too; what else opens many connections in a start and a commit; and a way out of such a flood, since detours add to it.
