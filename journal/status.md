# Naming the culprit in a running job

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

## Slow links
Traffic says nothing: with one node at 20 Mbit/s, it sent 1.8 MB/s and the busiest 2.0 (emulated), because all wait for
it. Backlog says little, since credit keeps bulk data from piling up. TCP already estimates each connection's delivery
rate, so a sender reads it after each frame of 16 KiB or more. Means are geometric, so that sending to a slow node
does not make a sender look slow.

An emulated link with a limit reports that limit, so the suite's test of a slow link proves the judging and not the
measuring. The measuring was tried by hand, on four network namespaces shaped by `tbf` (machine busy):

| Shaping | Slowest node | Median node | Verdict |
|---|---|---|---|
| All at 125 MB/s | 180 MB/s | 278 MB/s | Running |
| One then cut to 6.25 MB/s | 6.7 MB/s | 227 MB/s | That node |

Healthy links read high, probably because a 64 KiB message is half carried by the shaper's burst. On loopback, healthy
nodes read from 6 to 16 GB/s, hence a factor of four.

A wrong guess: that totals since the start would do. Start-up's measurements had sent 24 MB from the first node, which
would have excused its link as merely busy. The totals now start after them.

## Size
Emulated, 8,192 ranks on 128 nodes, on a quiet machine: the endless loop was named in 1.43 s, of which 1.2 s are the look's
pauses, with 0.18 s of the tool's processor time. At 32,768 ranks only the screen's size is tested. What a look costs the
job has not been measured.

## A newcomer's trial
Somebody who had read only the README and the pages tried five faults on 16x64, on a very busy machine (fb520c6). An endless loop, a
mismatched collective, a rank 5 ms late and a killed node were each named at the first try.

**The slow link was not.** With `--report` on and a 256 KiB allreduce, two looks had no `link` column, and blamed stragglers: some
300 ranks, late by 1% of a step. Two more runs without `--report` named the node in all seven looks. The cause is not known. The report of that
job blamed nobody. Still to mend, besides that:

- The threshold for a straggler ignores the length of the call, so noise can become the verdict.
- `status` does not say when links have not been judged.
- A failed job's report lists ranks as "between calls, after" the call that failed, which reads as if it had succeeded there.
