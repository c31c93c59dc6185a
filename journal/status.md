# Naming the culprit in a running job

*Superseded in part by [the present design](../docs/design/failures.md): the tool now asks each node's agent, and not one of its ranks.*

**The problem.** A stuck job must be explained on one screen, under any launcher, by its owner alone, without a daemon,
and without clocks that nodes share. Only the chosen designs were built; the others were rejected by reasoning.

## Getting in
A listening socket for each node would need an owner that may be the very rank that is stopped. Instead every process
keeps its node's census open, and the tool opens that through `/proc/PID/fd`, where the kernel does the checking. This
costs a descriptor for each process. The census holds a key derived from the job's secret, not the secret, so the tool
cannot say anything to the job but questions. A question's seal covers the address for the answer.

## Who has not arrived
The recorder's slots show each rank's last collective, which is not enough: a rank may have started a nonblocking
collective and gone on to another group, and no slot says who is in a group. So where a collective is a second old, one
rank is asked for its unfinished calls and their members, and each member that its slot does not clear is asked for its
own count. The question carries the count of collectives that the sample saw. Without that, a rank that enters a call just
after a long computation would pass for having waited there all along.

## Stragglers
The least time inside collectives marks the late rank, but on shared cores that time is mostly waiting for a core. Time
*between* calls is not. Each rank's quickest interval of the look counts, so that one preemption is no habit. Emulated,
1,024 ranks, on a machine with a load of over 200: a rank that slept 5 ms was found 5.1 ms late, and 6.3 ms with the job on
two cores, where a step took about 300 ms. No other rank was named. Those long steps are why a look now goes on until it
has seen four collectives.

The first threshold was a thousandth of a step. Where 1,024 ranks slept 2 ms a step on a busy machine, over 200 overslept
by up to 11 ms in steps of 300, and were named. A share of the step that excludes them also excludes a rank that is 5 ms late
on two cores. So a rank must cost a tenth of the step, or else stand three times clear of all who are not named, and a look
that suspects somebody goes on for 32 collectives.

## Slow links
Traffic says nothing: with one node at 20 Mbit/s, it sent 1.8 MB/s and the busiest 2.0 (emulated), because all wait for
it. Backlog says little, since credit keeps bulk data from piling up.

**The first design failed.** A sender read TCP's delivery rate after each frame of 16 KiB or more. A newcomer's job with a slow link
then had no link judged, and some 300 stragglers. `--report` was suspected, wrongly. Slabs are sized from what start-up
measures, and on a quick hop they are under 16 KiB: `SHOAL_MACHINE=hop=8us,link=5gbit` brought the fault back, and
`hop=20us` hid it. Nor could that design see latency, a link that is slow inwards, or a program of short messages.

**Now the nodes [ping](../crates/transport/src/control/ping.rs) each other**, when asked, and sending a frame measures nothing.
Timing an echo in the process would time its wait for a core, so arrivals are stamped by the kernel. With 32 ranks to a core and a
load of about 200, where a step took 20 ms, healthy links read 1.6 to 2.3 us (measured, loopback). The price is that
datagrams cannot load a fast link, so rates above 8 Gbit/s are all alike.

A rate was first taken from the shortest ways of all trains. When a link gained 1 ms during a look, it then seemed narrow, and a
passing queue would have done the same. Each train is now compared with its own empty datagram. The table is from before that;
afterwards the eight verdicts were right again.

An emulated link adds its time to a ping by arithmetic, so the suite proves the asking and the judging, and that noise
names nobody. The measuring was tried by hand, on four network namespaces at 1 Gbit/s, shaped by `tbf` (machine busy). All eight
verdicts were right. Rates read high by a shaper's burst, and by the time that sending the train takes:

| Fault | Reads, beside allreduces of 8 B | Of 256 KiB | The other links |
|---|---|---|---|
| None, before and after | | | 2.0 to 4.9 Gbit/s |
| One node out at 50 Mbit/s | 90 Mbit/s | 49 Mbit/s | 3.0 to 3.4 Gbit/s |
| One node in at 100 Mbit/s, burst 96 KB | 220 Mbit/s | 106 Mbit/s | 3.2 to 3.3 Gbit/s |

## Size
Emulated, 8,192 ranks on 128 nodes, on a quiet machine: the endless loop was named in 1.43 s, of which 1.2 s are the look's
pauses, with 0.18 s of the tool's processor time. At 32,768 ranks only the screen's size is tested. What a look costs the
job has not been measured.

## A newcomer's trial
Somebody who had read only the README and the pages tried five faults on 16x64, on a very busy machine (fb520c6). An endless loop, a
mismatched collective, a rank 5 ms late and a killed node were each named at the first try.

The slow link was not, for the reason above. A failed job's report also listed ranks as "between calls, after" the call that
failed: they had lost their cores between the error and saying so. A record has no outcome, and adding one would cost every
call, so the report now says that they may have had the error too.

## The changes to `troubles.c`, checked by somebody else
As strict as before: bc3577e and b2f1fda add five cases, with tests, and change no statement of an older case, nor what its test demands.

## A second newcomer
At ecd425c, from the README alone, on 16x64: all five faults named the right culprit at the first attempt, the slow link with
`--report` on too. The pages for 24 and 4,096 ranks were legible, and rendered with no network. What still misleads:

- A rank that is 5 ms late in a step of two collectives is called 2.5 ms late for each.
- The page's table of who came last can put the culprit's halo neighbour first, although its headline is right.
- With 128 ranks to a core and equal work, the page says that the work is uneven.
- The chart of links does not mark the slow node, which the headline and the table name.
- For a killed node, the first line names one rank, and only the second the node.

## A late datagram passed for a lost one

A sender counted a loss whenever its peer had read the copy by TCP first. With every datagram delayed by up to 5 ms and none dropped, the verdict was `LOSSY LINK`, for 35 and 41 packets in two runs.
Now the receiver counts. It takes one off for each datagram that comes after all, and calls the rest lost once they have been absent for a tick of 200 ms.
Reading the datagrams before each read of a connection would have cost a system call, and mended only loopback.
