# The main job on crowded machines

**Questions.** Among 32,768 processes, with default settings: how far are a step, a leg and a transpose from what the machines could do, and on what do their cores spend the rest?
Where do a resilient job's start and restart spend their 50 s? Does each change gain where packets cross real machines, whose hosts have other tenants?

**Why not on one machine.** It holds about 10,000 ranks, and has neither the tunnels nor the stolen time. Changes are tried on 16 machines of 8 cores. Only the tables at full size take 64, and one more for the spares.

**Method.** [bench/anatomy](../bench/anatomy/README.md), with `--layout 8x64` on each machine, so 64 ranks share a core. No `SHOAL_` variable is set. All figures are **measured**, and every result that a run reached was exact.
The limit of a transpose is the time of bare TCP for a part of its bytes, scaled. That of a step is its computing, 20 ms. **Sets of machines differ by three times, and one set by two times within minutes,** since hosts take up to two thirds of a machine's cores.

## The changes

| Change | By itself, on 16 machines |
|---|---|
| [One sleeper](one-sleeper.md) | A step takes 0.98 ms of a rank's time, for 2.3 |
| [One node speaks for its host, and halos go once](crowded-steps.md) | 0.87 ms for 1.27, and a step 137 ms for 203 |
| [Long slabs, few leaders, a timed window](credit-in-turns.md) | A transpose takes about 31 ms of a rank's time, for 290 |
| [The whole network is measured](whole-network.md) | Nothing by itself. Start-up takes 0.5 s more |
| [Keepers in fewer rounds](keepers-in-few-rounds.md) | Not measured apart |

[Where cores are free](cost-where-cores-are-free.md), no loss shows.

## 16 machines: three runs in turn

Release builds of ddb33aa3 and e62435d6, with 3 MiB a rank. The worst machine lost 21 to 64% of its time to its host. Two legs of ddb33aa3 had not ended when their jobs were stopped, at 85 s.

| | The limit | ddb33aa3 | Now | Bar | Medians |
|---|---|---|---|---|---|
| A transpose alone, s | 9.3, 6.3, 11.7 | 27.1, 43.8, 49.1 | 13.3, 8.4, 15.8 | 1.3 times | **Missed:** 1.35 |
| A leg, s | The same | 21.5, stopped, stopped | 15.9, 13.1, 19.6 | 1.5 times | **Missed:** 1.71 |
| A step alone, ms | 20 | 196, 293, 810 | 99, 80, 185 | 3 times | **Missed:** 4.9 |
| A step in the leg, over one alone | | 6.8 | 3.8, 3.3, 2.6 | 3 | **Missed:** 3.3 |
| A rank's time on a core for a step, ms | 0.31 | 2.3, 2.9, 4.6 | 0.66, 0.57, 0.66 | 0.5 | **Missed** |

On a quiet set, a draft build of 2497f304 took 6.3 s alone, 7.6 s for a leg, 52 ms for a step and 126 ms beside the transpose, at 0.59 ms a rank. Bare TCP was not run there.

**Stalls.** In legs of 6 MiB, which take 17 to 23 s, a draft build of 156bb05e met three cuts and two pauses of 5 s. There was no error and no detour. The four legs that held them took 25 to 28 s.

## 64 machines, before

ddb33aa3, with 40 steps and 12 MiB a rank, on a quiet set. **The limit is 26.8 s:** bare TCP had finished a quarter on half, 90% and all of the machines after 5.8, 6.6 and 6.7 s. The job was stopped in its lone transpose.

| 64 machines | start-up | steps alone | the leg's transpose | a leg |
|---|--:|--:|--:|--:|
| Half, 90% and all of the machines had finished, s | 2.6, 2.8, 3.0 | 2.5, 2.5, 2.7 | 75.9, 76.3, 76.3 | 75.9, 76.3, 76.3 |
| The long tail, s | 0.2 | 0.2 | 0.0 | 0.0 |
| Cores up to the 90%: in programs; in the kernel | 9%; 36% | 37%; 38% | 38%; 48% | 38%; 48% |
| Of all the cores' time, in processes outside the job | 2% | 6% | 17% | 17% |
| Cores idle; waiting for a disk; taken by the host | 54%; 0%; 2% | 23%; 0%; 1% | 9%; 0%; 4% | 9%; 0%; 4% |
| A machine sent, Mbit/s; packets a second | 3; 272 | 53; 3,854 | 728; 10,857 | 728; 10,857 |
| A rank's seconds: computing, halos, allreduce, transpose |  | 0.0134, 0.485, 1.79, 0 | 0.0439, 6.58, 46.6, 21.7 | 0.0439, 6.58, 46.6, 21.7 |
| Of those, on a core: computing, halos, allreduce, transpose |  | 0.00376, 0.00433, 0.00968, 0 | 0.00923, 0.0465, 0.289, 0.145 | 0.00923, 0.0465, 0.289, 0.145 |
| The last tenth's cores: idle; taken by the host | 51%; 4% | 17%; 6% | 8%; 4% | 8%; 4% |
| Taken by the host: from the median machine, and the worst | 1%, 24% | 1%, 28% | 4%, 17% | 4%, 17% |

| Steps | How many | Typical, ms | Slowest 1%, ms | The last rank's wait, ms | The worst tenth of machines last |
|---|--:|--:|--:|--:|--:|
| With no transpose in flight | 10 | 184.3 | 383.9 | 10.2 | 100% |
| Beside one | 40 | 1306.1 | 2320.4 | 255.0 | 80% |

## 64 machines, after the first changes

A draft build of 2497f304, on the same set. Its leg took **2.6 times the limit,** and it announced 220 needless detours.

| 64 machines | start-up | steps alone | the leg's transpose | a leg | a transpose alone |
|---|--:|--:|--:|--:|--:|
| Half, 90% and all of the machines had finished, s | 2.7, 2.9, 3.4 | 1.3, 1.4, 1.4 | 66.1, 68.1, 68.7 | 66.1, 68.1, 68.7 | 47.4, 50.5, 50.8 |
| The long tail, s | 0.5 | 0.0 | 0.7 | 0.7 | 0.4 |
| Cores up to the 90%: in programs; in the kernel | 8%; 48% | 29%; 19% | 13%; 18% | 13%; 18% | 12%; 19% |
| Of all the cores' time, in processes outside the job | 2% | 7% | 13% | 13% | 15% |
| Cores idle; waiting for a disk; taken by the host | 43%; 0%; 1% | 51%; 0%; 1% | 67%; 0%; 3% | 67%; 0%; 3% | 66%; 0%; 3% |
| A machine sent, Mbit/s; packets a second | 3; 280 | 96; 5,222 | 782; 6,651 | 782; 6,651 | 1,049; 7,278 |
| A rank's seconds: computing, halos, allreduce, transpose |  | 0.0332, 0.231, 0.956, 0 | 0.106, 1.36, 11, 52.5 | 0.106, 1.36, 11, 52.5 | 0, 0, 0, 46.6 |
| Of those, on a core: computing, halos, allreduce, transpose |  | 0.0036, 0.0026, 0.00121, 0 | 0.0085, 0.0123, 0.0311, 0.101 | 0.0085, 0.0123, 0.0311, 0.101 | 0, 0, 0, 0.11 |
| The last tenth's cores: idle; taken by the host | 36%; 4% | 40%; 7% | 66%; 3% | 66%; 3% | 68%; 1% |
| Taken by the host: from the median machine, and the worst | 0%, 21% | 0%, 35% | 1%, 22% | 1%, 22% | 1%, 34% |

| Steps | How many | Typical, ms | Slowest 1%, ms | The last rank's wait, ms | The worst tenth of machines last |
|---|--:|--:|--:|--:|--:|
| With no transpose in flight | 10 | 100.5 | 322.9 | 7.3 | 100% |
| Beside one | 40 | 281.4 | 579.6 | 29.2 | 82% |

The cores were idle, and the machines' rates showed why. A jam went round the ring of peers: two to four machines sent 4 Gbit/s, while all the others waited for them in order. So peers are now [scattered](credit-in-turns.md).

## 64 machines, now

A release build of e62435d6, on a noisy set. **The limit was 86 s just before the job, and 51 s just after.** So the leg took 0.8 to 1.4 times the limit, with no detour. ddb33aa3 did not run on this set, nor this build on a quiet one.

| 64 machines | start-up | steps alone | the leg's transpose | a leg | a transpose alone |
|---|--:|--:|--:|--:|--:|
| Half, 90% and all of the machines had finished, s | 4.4, 4.9, 6.9 | 3.9, 4.0, 4.8 | 70.0, 70.3, 70.5 | 70.0, 70.3, 70.5 | 49.2, 49.5, 49.5 |
| The long tail, s | 2.0 | 0.8 | 0.2 | 0.2 | 0.0 |
| Cores up to the 90%: in programs; in the kernel | 5%; 34% | 10%; 10% | 11%; 20% | 11%; 20% | 10%; 21% |
| Of all the cores' time, in processes outside the job | 2% | 4% | 14% | 14% | 16% |
| Cores idle; waiting for a disk; taken by the host | 57%; 0%; 4% | 72%; 0%; 7% | 61%; 0%; 9% | 61%; 0%; 9% | 59%; 0%; 10% |
| A machine sent, Mbit/s; packets a second | 3; 235 | 31; 2,022 | 744; 6,399 | 744; 6,399 | 1,035; 7,089 |
| A rank's seconds: computing, halos, allreduce, transpose |  | 0.0333, 0.35, 3.45, 0 | 0.108, 1.51, 19.7, 46.8 | 0.108, 1.51, 19.7, 46.8 | 0, 0, 0, 46.5 |
| Of those, on a core: computing, halos, allreduce, transpose |  | 0.00432, 0.00274, 0.00245, 0 | 0.00924, 0.0119, 0.0366, 0.0926 | 0.00924, 0.0119, 0.0366, 0.0926 | 0, 0, 0, 0.101 |
| The last tenth's cores: idle; taken by the host | 49%; 11% | 47%; 29% | 60%; 8% | 60%; 8% | 55%; 13% |
| Taken by the host: from the median machine, and the worst | 1%, 37% | 3%, 67% | 8%, 44% | 8%, 44% | 6%, 45% |

| Steps | How many | Typical, ms | Slowest 1%, ms | The last rank's wait, ms | The worst tenth of machines last |
|---|--:|--:|--:|--:|--:|
| With no transpose in flight | 10 | 265.7 | 992.2 | 16.6 | 100% |
| Beside one | 40 | 334.2 | 2577.7 | 26.0 | 80% |

**Two legs in a row were not seen to end.** With steps throughout, the first took 83 s, where bare TCP's limit was 89 just after. The second was stopped after 89 s, with the job's time used up and about two thirds sent.
There was no error or detour. But the mean rate had fallen to a third, and some machines sent nothing while others sent 1 Gbit/s: a starved machine, or what is left of the jam. That was not traced.

### A resilient job

outlive.c, with one machine of spares, and one frozen in a transpose. One run each.

| | Bar | 2497f304, quiet set | 156bb05e, noisy set | e62435d6, noisy set | The same on 1,024 nodes of 32 |
|---|--:|--:|--:|--:|--:|
| From the launch to the first step, s | 15 | 11.7 | 20.0 | 27.7 | 24.4 |
| A commit, s | | 2.4 | 3.3 | 6.1 | 4.1 |
| From the freeze to the next step, s | 25 | 27.8 | 45.7 | Over 38: stopped | 61 |

On 1,024 nodes every rank had its right state again, but the job was stopped at 100 s, before its end. It announced 2,937 detours, most of them round the few machines that were starved, or busiest.

## What stands in the way

- **The last are last because their hosts take their cores.** In steps the worst machine is idle for 12 to 20% of the time, and the mean one for 50 to 70%. The last rank of a step alone is always on the worst tenth of machines.
  A step lasts for as long as that machine needs for 64 ranks on what is left of a core. Only less work for a rank, or fewer ranks on that machine, would shorten it.
- **A rank's 0.3 ms beside its computing** are three sleeps, two sends by TCP, and code that runs with cold caches. No function has over a few per cent.
- **A transpose's credit still ties all machines to the slowest,** and slots are used in order. Bare TCP waits for nobody. The first transpose also opens 260,000 connections, and took 58 s where the next took 33.
- **A restart is 46 collectives in a row,** after 11.5 s of noticing and the lease, and each waits for the slowest machine.

## Seen on the way, and not followed up

- After a job was killed in its restart, each of the next job's 30,841 ranks printed that the earlier job's files were put back.
- A machine that came early with the next job, of another build, was refused by the last job's machine 0, and did not wait for that to end.
- At 16 to 32 ranks a core on one busy machine, a trial found a step beside a transpose 2 to 4.5 times as long as at ddb33aa3, though the transposes were 1.7 times faster. Runs of short broadcasts and a 4 MB allreduce were slower there too.
