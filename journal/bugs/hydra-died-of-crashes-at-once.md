# Hydra died when several hosts crashed at once

No case. The audit found it.

**How it showed.** With `-disable-auto-cleanup`, five of six hosts lost their only rank within milliseconds of each other. In 8 of 14 runs `mpiexec.hydra` died of SIGPIPE, and the survivor with it (measured).

**Cause.** Hydra's own. It tells every host's proxy of each crash, and writes to one that has just left because its last rank has gone.

**Fix.** A [shield](hydra-killed-survivors.md) whose rank has crashed leaves a child that holds standard error open for a second, which keeps its proxy while the news spreads. All 14 runs then went on.

**Test.** `sites::under_hydra_survivors_outlive_many_hosts_that_crash_at_once`. The bug is a race, so without the fix the test fails only in some runs.

**Cost.** A host whose last rank has crashed leaves a second later. The other ranks' errors do not wait for it. The race is still there for a crash in the very millisecond in which another host leaves,
for ranks that die of a request to end, and for programs that have only `shield.sh`.

**Attacked.** By its author, with survivors on five hosts. Hydra then died in the same way as those finished, in 6 of 8 runs. That has [its own fix](hydra-died-as-hosts-finished.md).

A second reader found a new bug. At first the shield itself stayed. Without the option, Hydra killed it at the news, and reported a SIGSEGV as "Killed", with status 9 for 139.
Now it exits at once, and its child stays. `sites::under_hydra_a_crash_behind_a_shield_is_not_reported_as_a_kill` failed before.
Where the host has other ranks, Hydra may still give the 9 of one that it has killed. With two ranks it did in 24 of 50 runs before any lingering, in all 50 with the first form, and in 37 now (measured, beside load).
The test of many crashes then passed 120 of 120 times beside load.
