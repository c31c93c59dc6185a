# A resilient job's start and restart, among 64 ranks to a core

**Problem.** Among 32,768 ranks a resilient job took 50 s to its first step, where a plain one takes 4, and as long again after a frozen machine. The aims are 15 s and 25 s.

**The limit.** A start is two of a plain job, for the keepers and for the models: about 6 s. A restart is 7.5 s to notice, 3.5 for the lease, and one plain start: 14 s.

**Where the time went.** A traced build printed each collective of rank 0's keeper and model. No one of them was long, but there were over 40 before the first step, and over 70 in a restart.
On 16 real machines each took 0.2 to 0.8 s, where the same call in a loop takes 0.03, and the cores were 70% busy. Waiters polled, which [is mended elsewhere](one-sleeper.md). And a call of a new size first has every rank choose its plan.

| Change | By itself |
|---|---|
| [An election](../crates/keeper/src/election.rs) gives all ranks one rank's value in one allreduce, where it took up to four collectives. Counts ride along, and barriers that guard nothing are left out | 24 collectives for 43 in a start, and 45 for 72 in a restart (counted on 3x2) |
| One keeper of each node trades the environments for its neighbours | On 32x4, a variable that differs adds under 70 sockets, where it added 1,424 (counted). At 512x64 it is 2,560 connections for 163,840 (calculated) |
| All small reductions have the election's size, and so its plan | Nine choices fewer in a restart. On 16 machines a call of a new size took 0.10 to 0.17 s, and a repeated one 0.02 to 0.05 |
| A rank's node by division, and flat doubling's cost from only the nodes that can matter | Their searches were 10% of the busy time of a start on 16 machines |
| A rebuilt group is sorted by its runs, and not by its ranks | Lookups of that kind were 3% of the busy time on 64 machines, and the sort is the likeliest caller. Not timed alone |
| No second vote after the loss of a keeper | That vote took 0.5 s on 16 machines |
| A process reads its ancestors once for each question | 250 reads of `/proc` for each rank become about 70 (counted before, calculated after) |

All **measured** on real machines of 8 cores with `--layout 8x64`, one run each, on different sets of machines. All but the two rows that name a commit are draft builds.

| `outlive`, in seconds | To the first step | A commit | From a freeze to a step |
|---|--:|--:|--:|
| 16 machines, ddb33aa3 | 12.6 | 4.2 | 23.9 |
| With elections alone, on a worse set | 14.9 | 3.9 | Over 32 |
| With that, the division, and waiters that sleep | 9.1 | 2.4 | 20.5 |
| 64 machines, [71ee9c5e](full-size-restart.md) | 50 | 6.3 | 49.7 |
| With all but one size, the doubling's cost and the sort | **11.7** | 2.4 | 27.8 |
| With all, on 64 far slower machines | 20.0 | 3.3 | 45.7; the median rank 42.0 |

**The start met its aim on one set of two, and the restart on neither.** The last two rows cannot be compared, so the last three changes have no measured gain. On the second set a plain job took 10.2 s to start, and on the first 3.4.
During its restart the hosts took 40% of two machines' cores, and the median machine was idle for 73% of the time. Every collective waits for the slowest machine, and a restart still has 46.

## What failed, or was left

- **Fewer rounds alone gained nothing that could be seen,** as the second row shows. The machines were busy with polling, whatever they waited for.
- **Wrong guess: memory.** First touches of pages are 11% of a start's processor time on one machine, and no other item has 7%. A rank takes 77 ms in all, for its two processes (8x64, a draft under `perf`).
- **Calibration is not repeated.** A model has always had its keeper's figures.
- **Starting the models during the lease** would save up to 3.5 s. But a program can touch files before `MPI_Init`, so it was not built. On many machines the votes fill most of that time.
- **The seven barriers around the run's files stay.** Each orders a change of names on one node before a look from another.
- **A second agent for each node** costs 3.5 ms a second among 160 nodes (measured), so it stays.
- A keeper's threads reserve a heap that only a model needs, and each wait starts a thread. Each is about 2% of a start, and was left.

## Had the mends of files and inputs made recovery slower?

By a fifth at most, and perhaps not at all: no release build of just that state was timed. Eight crashes in a row among 96 ranks on 8 cores took 22.0 s at ddb33aa3, and 25.7 s in a draft build with those mends (once each).
The machine's load matters far more. Twenty minutes later ddb33aa3 took 6.9 to 10.5 s in six runs, and a draft with most of the changes above 7.6 to 9.3 s in three. A recovery takes no longer for the 24th time than for the first.
So a trial that needs 56 recoveries in 105 s is staged or not by the machine's load: each takes 0.2 s of waiting for other kills, and 4 to 13 core-seconds.
