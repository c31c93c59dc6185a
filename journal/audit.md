# The audit

[tests/audit](../tests/audit) was written from the promises and the documents, without reading the library. All numbers
are measured, with real processes on emulated clusters, on one 32-core machine that was very busy: its load average
was between 400 and 1,300.

| Commit | Runs with faults | 64 ranks a node | Inside a 48 MiB transpose | Calls | Slowest error | Slowest crash report | Failed runs | Took |
|---|---|---|---|---|---|---|---|---|
| c766b3a | 320 | 16 | 14 | 1,826,502 | 6.91 s | 0.12 s | 4 hangs | 400 s |
| a287afe | 320 | 16 | 13 | 2,132,895 | 6.90 s | 0.46 s | 3 hangs | 288 s |
| 85ca8a2 | 320 | 16 | 14 | 812,994 | 6.91 s | 0.16 s | 1, the checker's mistake | 269 s |

The short version, 14 runs and the checker's own tests, took 49 s on two cores.

## What it found

**One hang, which needed no fault** (seeds 9, 63, 90, 149). Seven ranks on seven nodes stayed for ever in a broadcast
of 8,000 bytes from rank 6. The first guess, a lost wake-up, was wrong: it came at the same call on each replay. Yet
the same calls in a small program passed. The difference was that the workload's odd ranks round upward, to check that
sums ignore the mode. With that line, one broadcast hung. f4c7589 gives the cause: algorithms were costed in floating
point, and ranks broke a tie differently. The same seeds pass since.

## Where the audit was wrong

- Seed 305: a healthy rank was named for freeing a side group without taking part, and `culprit_named` objected. The
  error was true: the workload frees that group if a fault comes before its first step ends. The free is now on the
  record, and only a rank that did it may be named. That also removed an exemption from `no_false_alarm`.
- A seed given twice ran twice in one directory, and each run took the other's processes for leftovers.
- In the first trial the checker could not parse `rank 1 (process 11)`, and spares made a call that the others did not.

A second opinion on seed 305, by somebody who did not make the change: the checker was wrong, and the new one is
stricter, since such a side group used to be exempt. It still let an error name a rank that was hit, or that freed the group,
only later, and allowed a free the launcher's half second of lag. Neither passes now.

## Choices

- Ranks record, and a separate program judges, so a killed rank's entries count and the judge can be tested.
- Moved data is an arithmetic progression and the digest an exact weighted sum, so plain Python gets the reference for
  48 MiB in closed form. Operands repeat every 13 elements, so a shift by a multiple of 13 within a reduction would
  not show.
- Half of the runs never revoke, since a revocation would hide a member that the library had failed to tell.
