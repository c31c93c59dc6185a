# Where the main job's time goes, at full size

**Question.** With 32,768 real processes and the whole 48 MiB a rank, how far is a leg from what the machines could do, and what do they spend the rest on?
Earlier runs had a quarter of the data, and recorded only how long each phase took.

**Why not on one machine.** The buffers alone are 3 TiB. **The smallest cluster** that holds them has 1,024 cores with 4 GiB each.

## Method

[bench/anatomy](../bench/anatomy/README.md), on 256 virtual machines of 4 cores and 16 GiB, each with two emulated nodes of 64: 512x64, and 32 ranks to a core.
Their traffic goes through tunnels that use the same cores, and their hosts have other tenants. All figures are **measured**, in one run, unless marked. Both nodes of a machine share its link.

**The limit** of a transpose is the time in which bare TCP moves as many bytes between the same machines. It was run with a quarter of a transpose's 6 GiB a machine, and its times are multiplied by four.
The limit of a step is the larger of two. A machine's halos are 1 MiB, which take 26 ms at bare TCP's rate. Its computing is 128 times 0.31 ms, which takes 10 ms on four whole cores, and 31 ms on the machine whose host left it 32% of them.

## At 8c0cde75

**The job did not finish.** 187 s into its first transpose, with 54% of it sent, it ended with an error. So there is no leg, and the transpose's time is projected.

| 256 machines | Start-up | 100 steps alone | A transpose alone | Bare TCP |
|---|--:|--:|--:|--:|
| It took, s; the limit | 5.8 | 68.7; 3.1 | About 345, projected; 162 | 162 |
| Half, 90% and all of the machines had finished, s | 3.6, 3.7, 5.8 | 68.1, 68.3, 68.7 | They had sent 3.18 to 3.37 GiB | 134, 154, 162 |
| The long tail, s | 2.1 | 0.4 | | 8 |
| Cores up to the 90%: in programs; in the kernel | 4%; 20% | 13%; 20% | 21%; 36% | 2%; 11% |
| Of all the cores' time, in the tunnel and other processes outside the job | 4% | 7% | 15% | 11% |
| Cores idle; waiting for a disk; taken by the host | 69%; 0%; 8% | 53%; 0%; 13% | 31%; 0%; 12% | 78%; 0%; 8% |
| Taken by the host: from the median machine, and the worst | | 7%, 68% | 7%, 67% | |
| A machine sent, Mbit/s; packets a second | 1; 110 | 13; 1,168 | 155; 2,672 | 333; 1,307 |
| A rank's seconds: computing, halos, allreduce | | 0.12, 7.9, 60 | | |
| Of those, on a core | | 0.031, 0.076, 0.26 | | |
| The last tenth's cores: idle; taken by the host | 46%; 32% | 32%; 38% | | 79%; 9% |

| A step alone | Typical | Slowest 1% | The wait of the rank that came last | Steps whose last rank was on one of 25 machines |
|---|--:|--:|--:|--:|
| | 653 ms | 1,149 ms | 34 ms | 86% |

### Why the last were last

- **A step waits for a few starved machines.** Once the last rank has come, the allreduce takes 34 ms of the 653. The median machine is idle for over half of the time.
- **On those machines the cores go to waiting, and not to work.** A step costs a rank about 7 ms of processor time, of which 0.3 is computing, 0.8 halos, 2.6 the allreduce's wait and 1.6 the tunnel. The other 1.7 are the library's threads and the launcher.
  128 times that is all that a machine with 35% of its cores has in 650 ms. So the slower a step, the more its waiting costs, and the slower the next.
  On one ordinary machine, 2x64 on four cores with one rank 650 ms late, the same wait costs a rank 0.2 ms, and its other threads 1.0 ms in 19 wake-ups. So a wake-up seems to cost far more on these machines. That was not traced.
- **The transpose goes at its slowest machine's pace,** since credit ties all together: they had all sent the same within 6%. It takes nine times bare TCP's processor time for a byte, in packets of 7 KB where bare TCP's have 32.
- **The error came from starved machines.** In the last ten seconds the hosts took about 70% of two machines' time, and the watcher on one of them, which asks for a core twice a second, got none for 6.7 s.
  Shoal reported that machine's links as broken, and the other as paused for 7.2 s. The promise of an error within 10 s leaves little choice there, and no result was wrong.

### What follows

The machines mostly waited, for the slowest, and that one was busy with wake-ups. So the work to do is fewer wake-ups and fewer packets for each step and each slab, and moving a job off a machine that limps.
None of this tells how fast 512 nodes with a core for each rank would be: [the forecast](forecast.md) does.

## At 0fc84b40, after the work on waits, packets and batches

**Question.** Do fewer wake-ups and packets show at full size, and how long is a leg? The same cluster answers that. So that a starved machine cannot end the run again, it has `SHOAL_TIMEOUTS=off`.
Other machines of the same kind were lent. The leg has 200 steps, and was exact. The run was ended early in the lone transpose that follows it.

**A leg took 385 s, which is 2.5 times the limit, and the changes hardly show.** Bare TCP needs 150 s for the transpose, and the halos add 5. The computing, 6 s on the worst machine, could hide in that.
A step alone took 23 times its limit on average, and one beside the transpose three times as long again.

| 256 machines | Start-up | 50 steps alone | The leg's transpose | The whole leg | Bare TCP |
|---|--:|--:|--:|--:|--:|
| It took, s; the limit | 5.6 | 34.3; 1.5 | 378; 150 | 385; 155 | 150 |
| Half, 90% and all of the machines had finished, s | 3.5, 3.7, 5.6 | 33.7, 33.8, 34.3 | 376.0, 376.7, 377.7 | 385.0, 385.1, 385.5 | 96, 142, 150 |
| The long tail, s | 1.9 | 0.5 | 1.0 | 0.4 | 8 |
| Cores up to the 90%: in programs; in the kernel | 4%; 21% | 13%; 18% | 28%; 37% | 27%; 37% | 2%; 12% |
| Of all the cores' time, in the tunnel and other processes outside the job | 4% | 6% | 12% | 12% | 12% |
| Cores idle; waiting for a disk; taken by the host | 68%; 0%; 8% | 58%; 0%; 11% | 26%; 0%; 9% | 27%; 0%; 9% | 77%; 0%; 9% |
| Taken by the host: from the median machine, and the worst | 3%, 58% | 5%, 66% | 6%, 55% | 6%, 54% | 4%, 58% |
| A machine sent, Mbit/s; packets a second | 1; 107 | 13; 968 | 147; 2,198 | 144; 2,173 | 365; 1,454 |
| A rank's seconds: computing, halos, allreduce, testing the transpose | | 0.065, 3.6, 30 | 0.13, 28, 344, 3.2 | 0.14, 29, 353, 3.2 | |
| Of those, on a core | | 0.015, 0.034, 0.12 | 0.045, 0.35, 4.3, 0.017 | 0.050, 0.36, 4.3, 0.017 | |
| The last tenth's cores: idle; taken by the host | 48%; 30% | 33%; 40% | 23%; 14% | 23%; 17% | 76%; 12% |

| Steps | How many | Typical | Slowest 1% | The wait of the rank that came last | Steps whose last rank was on one of 25 machines |
|---|--:|--:|--:|--:|--:|
| With no transpose in flight | 62 | 571 ms | 1,304 ms | 26 ms | 79% |
| Beside one | 188 | 1,681 ms | 7,122 ms | 163 ms | 80% |

Shoal also announced 219 detours, and the end of each.

### What stands in the way

- **Processor time for each byte.** The job used 52% of all cores, apart from the tunnel, to send 147 Mbit/s, and bare TCP about 2% to send 365. A machine that has lost half of its cores has no more than that to give, and all go at its pace.
  A rank spent 4.3 s on a core inside its allreduces, where it also works on the transpose. Copying its 48 MiB twice should take under 0.1 s (calculated). No profile was taken there, so the split between waking and working is not known. That is the next measurement.
- **Wake-ups in a step.** A step alone still costs a rank 3.3 ms on a core, for 0.3 of computing. The work on waits was for ranks that have a core each, and these have a thirty-second.
