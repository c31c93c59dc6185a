# Binding: by default, only a job that leaves no room for another is bound

`--bind-to` was ignored. With `OMP_PROC_BIND`, each rank's OpenMP then put its threads on the first cores that it was allowed, so four ranks shared two cores.

| Default | Verdict |
|---|---|
| A core or a NUMA domain for each rank, as Open MPI has it | Every launcher starts at the first core, so small jobs pile up there while the rest of the machine idles |
| Never bind | Wrong with `OMP_PROC_BIND`, and lets a rank drift away from its memory |
| Have launchers lock the cores that they take | State that jobs and users share, for a case that `taskset` covers |
| Equal shares of all cores, if OpenMP binds or the job takes over half of a machine with several NUMA domains | Chosen. Two such jobs would share cores anyway, and no core is left out |

On one NUMA domain, [homes](quiet-ranks.md) already part the ranks, and an unbound rank's service thread can use a free core.
The machine at hand has one domain. So the rule for several is tested only on hwloc's synthetic topologies, and its gain has not been measured.
For the same reason, shared memory is placed only by first touch.

## A fan-in that follows the caches is no faster here

[fan_in.c](../bench/fan_in.c) finds hidden caches by timing. On a quiet virtual EPYC of 32 cores, round trips between cores took 125 to 686 ns, in five groups.
A bare 8-byte sum then took, in nanoseconds (measured, two runs of three turns):

| Fan-in | Turns | Median |
|---|---|--:|
| Flat | 2364, 2582, 1533, 1651, 1370, 1460 | 1592 |
| By groups on the way up | 2063, 2401, 1555, 1652, 1618, 1598 | 1635 |
| By groups both ways | 2943, 3281, 2188, 1662, 1724, 1735 | 1962 |

So the fan-in stays flat. The groups differed between the two runs, so the host moves the cores, and a machine with two real sockets may answer otherwise.

## Four ranks of two OpenMP threads (measured)

With `--map-by slot:PE=2 --bind-to core` and `OMP_PROC_BIND`, the threads ran on the same eight cores as under Open MPI, where they had all been on two.
Three runs took 2.85, 2.92 and 3.65 s, and Open MPI's 3.08, 3.35 and 2.65 s. The old launcher took 2.8 to 3.0 s, so other work must have filled the machine, and these times show nothing.
A second series was less disturbed:

| Launcher | Seconds |
|---|---|
| The old one, with those flags | 2.38, 2.41, 2.39 |
| The new one | 0.59, 1.05, 1.15 |
| The new one, with no flags | 0.57, 0.72, 0.53 |
| Open MPI's, with the flags | 0.60, 0.54, 3.43 |

On eight cores that were kept for it, in seven alternating runs, both launchers put every thread on the same core. Shoal took 0.55, 0.55, 0.56, 1.02, 0.56, 0.56 and 0.59 s,
and Open MPI 5.0.11 took 0.55, 0.55, 0.52, 0.56, 0.55, 0.57 and 0.56. On a machine without hwloc, where Shoal only warns, it took 2.65 s against 0.57 to 0.70.
