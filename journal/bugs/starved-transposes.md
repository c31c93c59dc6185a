# A job that shares its core with others can be starved

**Open.** It makes a call slow, and no answer wrong. All figures are measured, on emulated hosts with real TCP.

**How it showed.** In [the audit's seed 25005](../promise-checks.md), a transpose in a storm of resets once took 52 s on a crowded machine, where it usually takes 3.

**Staged** by running three copies of that job on one core.

| Jobs on the core | Resets in each | Most transposes | The slowest |
|---|--:|--:|--:|
| 1 | 150 | 2.7 to 4.2 s | 4.2 s |
| 3 | 150 | 11 to 15 s | 76.6 s |
| 3, in three runs | 1 | 7 to 14 s | 73.0, 76.5 and 15.8 s |
| The same, with `sched_yield` made to do nothing | 1 | 13 to 23 s | 36.0, 22.2 and 22.9 s |

**Cause.** It is not the storm. Each call of over 70 s was one job's first transpose, and ended about when the other jobs did. In 8 s of such a run, the starved job's ranks ran for 0.38 s, and those of the two others for 1.0 and 2.5 s.
Its ranks were ready to run for nine tenths of that time, so they were not waiting for a channel. That is the twentieth of a core which the 52 s had implied.

The likely reason for the uneven shares is that ranks yield the core as they wait, and one that yields soon loses to one that works through its slice. Without yields, the three jobs' shares were within a quarter of each other.
That is no mend, since nearly every transpose then took longer.

**Test.** [transposes_in_resets_are_slow](../../tests/known/transposes_in_resets_are_slow) runs the three copies, and applies the audit's check. Only `make known-issues` runs it.
