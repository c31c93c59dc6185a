# The last long runs

All ran on one machine of 32 cores. Every miss is here. [The checks of the promises](promise-checks.md) have their own entry, with the whole audit.

## The known cases, at 86cbdc1

They ran beside the whole test suite and the audit, at a load of 90 to 370.

| Cases | Held | Missed |
|---|---|---|
| Those that showed the bugs of 6873b5f | 105 of 105 | |
| Older reproductions | 21 of 22 | `congestion`, [since mended](bugs/handshake-behind-emulated-queue.md) |
| The testbed's exact results | 8 of 8 | |
| The testbed's faults | 18 of 18 | |
| The testbed's poor networks | 5 of 6 | 200x2 with a tenth of all packets lost called a link broken |

The last has [since been traced](bugs/slow-lossy-and-crowded.md). On a machine with less to do it passed 4 runs of 4, in 5.6 to 9.3 s, against 5.5 to 6.8 s at 6873b5f. It had been seen once before the mends, also on a crowded machine.

## 500,000 fresh seeds, at c292fd0

All figures are simulated. Eight seeds failed, each for a late answer. None gave a wrong one, or hung.

| Family | First seed | Seeds | Failed |
|---|--:|--:|--:|
| Plain faults | 91000000 | 99,600 | 1 |
| Links that swallow TCP | 1910000000 | 99,600 | 0 |
| Every kind of call | 1000910000000 | 99,600 | 4 |
| Slow and lossy networks | 2000910000000 | 1,980 | 0 |
| Over 100 nodes | 3000910000000 | 20 | 0 |
| Overlapping communicators | 4000910000000 | 99,600 | 0 |
| Exchanges, floods and crowds | 5000910000000 | 99,600 | 3 |

| Seeds | Cause | Now |
|---|---|---|
| 1000910086579 | [An answer went to one asker](bugs/answer-went-to-one-asker.md) | Mended |
| 91077717 | Not traced. It looks like the one above | Passes at fdbb4a2 |
| 1000910087304 | [Finalizing beside an idle spare](bugs/finalize-beside-an-idle-spare.md) | Mended |
| 5000910037302, 5000910098524 | [The oracle was wrong](bugs/wildcard-before-its-message.md) | Corrected |
| 1000910064160, 1000910091733, 5000910022644 | [A deaf node's revocation waits](bugs/revoked-by-a-deaf-node.md) | Mended, and the oracle is as strict as it was |

## `make endurance`

At c292fd0, 8 of its 11 trials passed, while other work filled the same cores. The three largest failed:

| Trial (emulated) | Beside other work, at c292fd0 | On a nearly idle machine, at fdbb4a2 |
|---|---|---|
| 1000x4 | Healthy nodes were taken for paused | Passed. A pause was an error after 7.7 s |
| 128x64 | A pause was an error after 11.8 s | Passed, with 8.1 s |
| 513 uneven nodes | A healthy rank was taken for paused | **Failed:** a rank had 4,544 KiB of private memory after the shrink, where 4,096 are allowed |

The first column's failures are put down to processes that got no core, which was not proved. The last trial fails at 6873b5f too, with 4,716 KiB. [Its plans have since shrunk](bugs/private-memory.md#plans-among-scattered-ranks).

## The fleet's three faults, at 86cbdc1

`rehearse.py 256x4 three`, emulated, once. All results were exact, and no healthy rank was lost.

| Fault | Survivors | Last error | Stepping again |
|---|--:|--:|--:|
| A node freezes | 1,020 | 7.1 s | 7.7 s |
| A node is lost | 1,016 | 0.2 s | 0.6 s |
| Two nodes are cut off | 1,008 | 7.4 s | 10.9 s |

**Three of the judge's 16 checks failed.** The script applies its first fault after 3 s, and at this size that fell in the phase `init`. So that phase was abandoned, the start has no time, and the freeze met no transpose.
The script's times were left as they are, and nothing larger was tried.

## 100,000 fresh seeds with small tables

All figures are simulated. They ran once [revocations crossed a one-way cut](bugs/revoked-by-a-deaf-node.md) and [notices were no longer renewed early](bugs/renewed-notices.md),
with the oracle of ed3f704. None failed, and nor did seed 1000005024481.

| Family | First seed | Seeds |
|---|--:|--:|
| Plain faults | 97000000, and 98000000 | 30,000 each |
| Links that swallow TCP | 1970000000 | 16,000 |
| Every kind of call | 1000970000000 | 8,000 |
| Overlapping communicators | 4000970000000 | 8,000 |
| Exchanges, floods and crowds | 5000970000000 | 8,000 |

Only the last family had passed the packet budget: one seed in 15,000 just before the mend. Another 30,000 of its seeds passed after it, most of them before the other mends.
With the usual tables, 500 seeds of slow and lossy networks passed, and 40 of over 100 nodes.

## Fresh seeds with the last mends together

All figures are simulated, and no seed failed. At ebf91b5, 40,400 seeds ran, half of them with small tables: 8,000 of each family of small jobs, from 97300000, 1973000000, 1000973000000, 4000973000000 and 5000973000000 on, and 400 in weather, from 2000973000000 on.
After [ranks kept revocations that had made way](bugs/renewed-notices.md), 4,500 more ran with small tables, 3,000 of them with exchanges and crowds, and 1,500 with the usual ones. No fresh seed had over 100 nodes.

## At 0d0051d and 7678c24

At 0d0051d, side by side and at load averages of up to 440 on 32 cores, all 105 cases of the known bugs held, and so did the 22 earlier reproductions.
So did the acceptance runs: 8 for exact results, 18 with faults and 6 in weather (measured, emulated nodes). `make aborts`, at 91170bc, lost nothing in 1,317 jobs.

At 7678c24, 100,000 fresh seeds passed (simulated): 20,000 each from 1980000000, 1000980000000, 4000980000000 and 5000980000000 on, 19,500 from 98000000, and 500 in weather from 2000980000000.
Of the trials of `make endurance` only that of 513 uneven nodes was repeated, at d77af7b. It [passed narrowly](bugs/private-memory.md#plans-among-scattered-ranks).

## At 1a47bcb

Side by side, at load averages of up to 589 on 32 cores (measured, emulated nodes), nothing failed:

| Check | Held |
|---|---|
| The known bugs' cases | Wrong answers 39 of 39, three times in a row. Hangs 31 of 31, twice. False alarms 19 of 19. Late errors 16 of 16 |
| The earlier reproductions | 22 of 22 |
| Acceptance runs | 8 for exact results, 18 with faults and 6 in weather. Those in weather held again on a quiet machine |
| Recorded histories | 73 of 73. The one with [a late leader](bugs/guesses-about-a-late-leader.md) fails in about 2 runs of 10 |
| `make audit` | 1,475 of 1,475 |

## At 5dcdeba

All is measured, once, on an idle machine with emulated nodes. The four large trials of `make endurance` passed:

| Trial | A pause was an error after | Private memory after the shrink, of 4,096 KiB |
|---|--:|--:|
| 1000x4 | 7.8 s | 3,456 |
| 128x64 | 8.0 s | 1,572 |
| 513 uneven nodes | 7.8 s | 3,336 |
| Full nodes on slow links | 7.3 s | 2,904 |

In the fleet's three faults all results were exact, and no healthy rank was lost:

| `rehearse.py LAYOUT three` | Checks held | Last error | Stepping again |
|---|--:|--:|--:|
| 256x4 | 16 of 16 | 7.3 s | 8.4 s |
| 512x4 | **15 of 16** | 7.4 s | 8.6 s |

On 512x4 the script's first fault, after 3 s, met no transpose. Its times were left as they are.

498,000 fresh seeds ran (simulated): 99,600 each from 99000000, 1990000000, 1000990000000, 4000990000000 and 5000990000000 on. **One failed,** for [a bug](bugs/hasty-rounds.md) that has since been mended.
At 74b0359, which has the same library, the 39 known cases of wrong answers held three times in a row, and the 31 of hangs twice (measured, beside other work).

## At f897085

No later commit changes the library. All is measured, once, with emulated nodes. With the machine to themselves, the four large trials of `make endurance` passed:

| Trial | A pause was an error after | Private memory after the shrink, of 4,096 KiB |
|---|--:|--:|
| 1000x4 | 7.9 s | 2,272 |
| 128x64 | 8.1 s | 1,664 |
| 513 uneven nodes | 7.8 s | 3,692 |
| Full nodes on slow links | 7.3 s | 3,120 |

The fleet's three faults on 256x4 held 16 checks of 16, with the last error after 7.2 s. All 6 acceptance cases of bad weather held, and 200 waiting nodes sent 191 packets a second. [One trial on 1,000 nodes was late](ten-seconds.md#on-an-idle-machine).

The rest ran beside CI, the audit and each other, at a load of 130 to 770:

| Check | Held |
|---|---|
| The 105 known cases | 105. Four were first started from the wrong folder and could not be staged, and then held |
| Those of wrong answers, and of hangs | 39 of 39 three times in a row, and 31 of 31 twice |
| Earlier reproductions | 22 of 22 |
| Acceptance of faults | 18 of 18 |
| Acceptance of exact results | **7 of 8.** The sweep on 13x1 was still at work, at about 40 ms a call, when its 120 s ran out |
| Acceptance of bad weather | **3 of 6.** Among 128x16 healthy nodes were taken for paused, among 200x2 with 10% loss a link was taken for broken, and 200 waiting nodes sent 304 packets a second |

Those false alarms on a starved machine are a known issue.

With small tables, 100,000 fresh seeds passed, and so did seed 1000005024481 (simulated): 20,000 each from 77000000, 1770000000, 1000770000000, 4000770000000 and 5000770000000 on.
With whole tables there was time for 339,840 fresh seeds, and not 500,000, from 88000000 and the like in all seven families. **Three failed,** as they do at 5dcdeba. None was traced, and each has a test that is expected to fail:

- 5000880010179 had [a late error in a receive from any rank](bugs/wildcard-before-its-message.md).
- In 2000880000458, in bad weather, a transpose ended after 35.5 s, when its group was revoked.
- In 3000880000004 one of 397 nodes sent 362 control packets a second, which is over its allowance.

Run again beside less work, the acceptance of exact results held 8 of 8.
