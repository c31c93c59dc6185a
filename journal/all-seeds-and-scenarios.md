# All the audit's seeds, and the outside checks

These ran at 1f84aeeb, on one machine of 32 cores that other work kept at loads of mostly 100 to 500. Hosts are emulated, and times measured.

## The audit

Of 1,691 seeds, **1,675 passed.** The slowest error took 8.6 s, and the slowest agreement 12.0 s.

| Seeds | Cause | Outcome |
|---|---|---|
| 19102 | [A wrong answer](bugs/freed-receive-has-a-gap.md) in an exit handler | Mended |
| 2138, 2158, 2178 | [A fourth thread](bugs/idle-spare-had-four-threads.md) | Mended |
| 17013 | [A rank was missing from the report](bugs/report-misses-an-early-finalizer.md) | Mended |
| 70, 190, 290, 10012 | The check was wrong; see below | Replaced |
| 19126, 19133, 19140 | The run was under `nohup`, and only SIGHUP was missed | They pass without it |
| 20002, 20042, 20062 | The limit of 90 s came during a transpose | [Starved](bugs/starved-transposes.md), and open |
| 25015 | A transpose took 11.8 s | The same |

**The wrong check.** In a lasting partition with no majority, idle spares wait for the other side for 30 s longer than `SHOAL_OUTAGE_DEADLINE`, as promised. The audit called that a hang after 90 s.
8e622f71 waits too. Those seeds now set that deadline to 30 s, under the same limit, and pass.

**The evidence for starvation.** Seed 20002 was examined 15 s after its links had healed. The sockets that were read were empty and unpaced. Each rank had run for about 2 s, and waited 25 to 27 s for a core.
Its second transpose took 15 to 31 s, and at 8e622f71 10 to 23. With no throttle at all, transposes took 8 to 42 s. Those of 25015 took up to 12.1 s with no reset. The other two seeds were not examined.

## The outside checks

A history check on real TCP, whose authors wrote none of the code, held 73 of 73 scenarios. Its slowest error took 8.3 s, and its slowest agreement 25.1 s.

Of 70 cases of earlier bugs in the detector, libfabric and the tools, and of outages, false alarms and late errors, 66 held in one run.

| Case | Outcome |
|---|---|
| `launcher_of_another_build_loses_survivors` | Status 137, [as under the old library's own launcher](bugs/launcher-of-another-build-lost-survivors.md) |
| `transpose_cut_link_found_late` | An error after 10.7 s, and [no detour](detector-limits.md#slow-lossy-and-full-links) |
| `detour_is_missed_after_many_respawns` | Not staged. In a second run its 56 recoveries took 0 to 6 s each, and nearly all of its 105 s |
| `large_ledger_loses_healthy_ranks` | Not staged: its job of 4,096 processes ended before the first agreement. Not traced |
