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
