# Strain that must not break a job

*Superseded in part by [the present design](../docs/design/failures.md): the ranks' probes, deputies and datagrams are gone.*

`make endurance` runs these at full size. All figures are measured, on real processes over loopback, with links
emulated where one is named. The machine (32 cores) was very busy throughout, with other jobs on the same cores, so
times are upper bounds.

## No false alarm

| Trial | Result |
|---|---|
| The main job, 2x64 on 4 cores, 50 us, 2.5 Gbit/s, 4 MiB transposes | 85,342 steps in 781 s, no error. The slowest allreduce took 3.2 s and the slowest transpose 12 s |
| One rank computes for 70 s | No error. It is named once at 60 s, and so are three ranks that wait for its messages |
| A 5 Mbit/s link, 12 transposes back to back | 135 s, each transpose about 11 s, no error |
| The whole job stopped for 30 s | The same digest |
| One rank stopped for 15 s, `SHOAL_TIMEOUTS=off` | The same digest |

Two of these tests were wrong at first. One took the launcher's note of each fault for a complaint. The other expected
one warning, though ranks that wait for the slow one's messages keep the collective waiting too.

## 4,095 senders and one receiver

The trial raised a false alarm in about half of its runs on 12 to 16 shared cores, while the senders were starting
their sends. Three patches made on guesses did not cure it, and are gone: slower probes above 800 members, none for
sends that nobody waited for, and no shared suspicion.

**The cause** showed in each thread's `schedstat`, sampled once a second on 6 cores. With 4,000 to 7,000 threads
runnable, the receiver had its fair share, 1 to 3 ms a second, which is some 50 datagrams. Its UDP queue dropped
nothing. It had more to do before an answer than fits in 6.5 s at that rate:

| Found | Change |
|---|---|
| Every sender probed it, and all 63 ranks of a node went round a slow first rank | Deputies and heirs: see [failure-detection.md](failure-detection.md) |
| One pass took 4.4 s, and handled 2,137 frames, the node's first, with 159 datagrams | Datagrams go first, and are looked for again every 128 events |
| Waiters yielded at least 64 times with the lock held, while each service thread looked in 60 times a second | A waiter sleeps after 50 ms at the latest, and the looks back off to 256 ms |
| Every beat and every probe woke the sleeping caller too | It is woken only for news |

A first version of the longer pauses swallowed the alarm of a caller that had gone to sleep, and 112 ranks never left
`MPI_Finalize`.

On all 32 cores, shared with builds and tests, the trial has since passed once at each size: in 68 s, and in 100 s
with twice the messages.

**What is still open.** A process that is starved enough is still taken for failed. With both sizes of the trial running
at once, and then a third such job, both raised the false alarm. The two small trials failed beside them, for a reason that was
not recorded, and passed alone. An answer still needs the engine's lock, and a node's first rank has up to 72
neighbours to answer. Waiting is not free either: on 12 cores the job used about 8 while only the receiver had work.

**Speed.** At this size a sender's first allowance is 4 KiB, so most messages cost a round trip. The reserve went to
the first 64 senders for good, and the 3.7 million wildcard receives had not ended after two minutes. Now the reserve is
recalled and lent again, and wildcards prefer those that have it. The first version recalled it as soon as a sender
held nothing. That was no cure: the credit was then stuck in messages that wildcards no longer preferred. Nor was the second:
senders that had finalized never refunded it.

**Ten messages each** looked like a hang: the wildcards took 24 s. We suspected a storm of asks, or the recall of credit.
Counting frames cleared both: each 4,096 receives took a steady 3 s, with some 3,600 pulls, 1,000 connections and, after the
first, no asks. The receiver was idle. So few sends are all buffered, their requests complete, and the senders wait in
`MPI_Finalize` for their own node. With no request for another node they looked at their sockets once a millisecond, and
each pull waited for that. Now a buffered send to another node counts as such a request. The wildcards take 2.5 s, and
with 2,047 senders 1.2 s in place of 10.3 s (one run each; the slow ones carried a frame counter or a profiler).

**Memory.** With 255 senders the receiver grew by 43 MiB, and by 48 MiB with twice the messages. With one `malloc`
arena that was 34 MiB. The service thread had allocated the early messages, and what the caller freed of them was of no
use to the caller's own arena. So the engine now keeps those buffers for reuse.

Growth is the peak of resident memory, shared pages included. The tests allow two runs to differ by 4 MiB.

| Senders | Messages each | Growth | With twice the messages |
|---|---|---|---|
| 63 | 1,000 | 18.2 MiB | 18.4 MiB |
| 255 | 150 | 37.5 MiB | 35.4 MiB |
| 4,095 | 1,000 | 47.3 MiB | 48.0 MiB |

Of the 4,095 senders' messages, those taken backwards took 28 s and the 3.7 million wildcards 32 s. With twice the
messages it was 24 s and 67 s.

A root that started 8,000 broadcasts (70 MB) while the others slept made them grow by under 0.4 MiB.

## Strangers and resets

| Trial, on 2 cores | Result |
|---|---|
| Garbage at every rank's TCP port, UDP port and doorbell, and 150 half-open connections each | 500 right steps in 0.86 s, with 866 rounds of attack on rank 0 |
| A true handshake and its first frames, recorded in the middle and replayed | 1,976 replays, none answered |
| A second job's calls, probes and revocation, diverted to the first job | 22 calls, none answered, and both jobs end well |
| Rank 0's connections reset at random for 2 minutes, 4x4 | 352 resets, 35 errors, no wrong answer, no member lost. The slowest step took 4.5 s |

The replay test once never ended, because rank 0's own call won over the one that was to be recorded. Now rank 0 waits
for that one. The start-up socket exists only during start-up, and is attacked in its unit tests alone.

## Spares

An idle spare used 0.08 to 0.13 % of a core. Spares exit by themselves when the job ends, and when every rank crashes.

## A second opinion

By somebody who did not make these changes to the tests.

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| The launcher's "fault applied" lines are ignored | Yes: they are not the library's | It was not: any number passed, in any test. Now a stop has exactly two, which also shows that it happened, and the others none |
| The minute's warning names four ranks | Yes: ranks 0 to 2 wait for the slow one's messages, so they have not entered either | Yes: exactly those four, once each |
| In the replay test, rank 0 waits for the call | Yes: when dials cross, the recorded one is dropped and nothing is attacked | Yes: it still cannot end before 300 replays, and none may be answered |

The replay test then hung again, because measuring the links at start-up opens the connection that it meant to record. I made
it record a third rank's, and pass over calls that say nothing. A third person then checked that, and the
other late changes:

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| The replay test records a third rank, and passes over silent calls | Yes: no call came, so nothing was attacked | Yes: still 300 replays and no answer. But it still relied on whom start-up connects, and so did the second job's test |
| The launcher's test program calls `startup::conclude` | Yes: it stands in for the library, whose last barrier had moved there | Yes: no assertion changed. Nothing tested a rank that ends between joining and concluding; now a test does |
| Seeds from 2^32 lend buffers, and the plans are proved with loans | New. Earlier seeds keep their meaning, and loans only add candidates | It can fail, but barely did. Ignoring a failed fetch, and not recalling a failed call's loan, were each caught by 2 of its 1,500 seeds (simulated). It now runs 3,000. A directed test catches the second too |
| A stop has exactly two lines from the launcher | Too lax before | Stricter |
| The audit wants a culprit that was hit before the error | Too lax before | Stricter, but for one case: a left-out rank's error that preceded every fault was no longer judged at all. It is again |
| Endless rebuilding needs a broken link in 7 of the 13 groups, each while it was in use | Too lax before: 2 were enough | Stricter |
| Seed 1000000273 is no longer excused | No: the engine was fixed | Stricter |
| Simulated engines tick at the start | Yes: a real one is ticked soon after its first call | Yes: no oracle, limit or seed changed |

That person also moved the replay to two ranks that are not first on their nodes, with the others waiting until the call is
taken. The two jobs now have two ranks on each node, and only the last rank revokes, since an earlier revocation could forestall
its call. What they assert is unchanged. A fourth person found both as strict as before: see
[audit.md](audit.md#second-opinions).

## Fuzzing

A minute each found nothing: handshake 4.7 million inputs, datagram 7.4 million, deframer 100,000, PMI client 1.0
million, PMI server 4.4 million, start-up 630,000. The engine's target runs five engines and damages what passes between
them. Four minutes on three cores found nothing either, but its coverage was still growing, so it deserves hours.

## The receiver's growth varied too much
On the code of 5fdbf39 the 4,095-sender trial failed once, at its very end, and passed once (48.0 and 48.6 MiB). The failure's
message was lost; its backtrace fits one of the two assertions on memory. With 255 senders the growth then proved to be anything
from 33 to 42 MiB, whatever the number of messages, so two runs could differ by more than the 4 MiB allowed. It all came in the
last stage, as slack in the heap and the pool.

Freeing a connection's carried bytes whole did not help (34 to 41 MiB). The slack is a share of the credit, so the credit went
from 32 MiB to 8: 9.7 to 11.3 MiB in 16 runs. The full trial, unchanged, then grew by **16.6 MiB, and by 15.7 with twice the
messages**, and took 115 s for both where it had taken 136 (measured, once).

The other full-size trials were run again on 5fdbf39, beside the audit, and passed.
