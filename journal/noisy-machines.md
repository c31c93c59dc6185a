# Steps on noisy machines

**Problem.** On 64 virtual machines of 3 cores, whose hosts had other tenants, a leg of the testbed's `forecast` ran at 0.65 of Intel MPI's speed
(measured at 534e97cc). The loss was in a step with no transpose beside it. An earlier build, whose code was not kept, found two causes there.

| Cause | Mend |
|---|---|
| A waiter slept: after 10 ms, and where hops are long after 100 us. A virtual core that has halted comes back late, and a step waits for the latest | On a core of its own a waiter stays awake for 250 ms |
| Start-up misread the cost of a message, and the model then chose a bad plan | It times the later messages of a train, and takes the least of 24 trains |

## Whose core is it?

[Naps had been a gain](waiting.md#long-hops) on machines whose two cores also ran the tunnel, so they stay wherever the core is not the rank's own. It is its own unless:

- ranks outnumber the cores, or the process is a keeper or an idle spare, for which no core is set aside;
- the cgroup has a quota that leaves no core beyond the node's ranks, since spinning would use that up and stop them all;
- hops are long, and the ranks fill the machine, so that whatever carries the packets has no core;
- its yields give the core away, or other threads have had a quarter of this wait. The second is needed since a yield does not reach another session.
  Time that a hypervisor steals is no preemption, and so does not count.

Never sleeping was rejected: a rank that waits for minutes while another writes a file should leave its core idle. After 250 ms a late wake-up costs a few per cent.
The price is processor time, since waits of 10 to 250 ms now use all of theirs, as every peer's do.

## The cost of a message

It was the time of a lone send. That includes waking whatever carries the packet, which a round of many messages pays once.
A reading near the hop's own time makes wide rounds look dear, and six narrow ones each wait for the unluckiest machine.
A series also ended after 80 ms, so one stall could leave it with one sample. It now counts each sample for as long as the quickest, up to 250 ms in all.

## The testbed's tenants

Busy processes on the ranks' cores had never shown the loss, since they hurt a rank that spins as much as one that sleeps.
`--tenants` adds [one for each rank](../bench/testbed/tenant.c) that takes a halted core at once, and a running one only now and then.
It does not make a send dear, so it shows only the first cause.

    bench/testbed/testbed --lib build/prefix,intel --tuned --tenants 10 --delay-us 700 --mbit 1000 --layout 6x2 forecast 100 4 1 100

| Emulated; medians, with the worst run | A step alone, ms | Intel MPI's, in turn | A leg, s | Intel MPI's | Speed of the leg |
|---|---|---|---|---|--:|
| 8c0cde75, two runs | 14.2 (14.3) | 9.5 (9.5) | 1.35 (1.39) | 0.99 (1.03) | 0.74 |
| With both mends, three runs | 9.6 (9.9) | 9.3 (10.1) | 0.95 (1.00) | 0.98 (1.01) | 1.04 |

What is left is the tenants' own time, which every library pays.

**On the real machines these two mends were not enough:** 0.85 for 0.79, within the noise. [The larger causes](beside-peers-on-real-machines.md) were a wide round and needless copies, which load a tunnel that the testbed lacks.
