# Strain that must not break a job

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

The first run, on 8 shared cores, ended in a false alarm: the receiver "did not answer for 6.5 s". It had a five
hundredth of a core, and its UDP queue had overflowed. The causes, in the order in which they were found:

1. **Every answered probe woke a waiter for another bout of yielding.** Probes no longer renew a waiter's patience.
   That alone did not cure it.
2. **Suspicion multiplied the load.** After 2.5 s each sender probed all 64 ranks of the receiver's node, and knocked at
   its port every 0.7 s. Beyond 800 members, a probe for a message's sake is now slower (2 s at 4,096) and stays with
   its one peer. A pass also takes 512 datagrams rather than 32. Still not cured, on 12 shared cores.
3. **Senders probed for sends that nobody was waiting for**, while they were still starting more and the machine was at
   its fullest. In such a crowd they now probe only once the caller waits for a send, tests one, or leaves the group.
   Three runs then got past the start, and two did not.
4. **Shared suspicion is catching.** Whoever heard that the receiver was silent joined in probing it, and convicted it
   after 2.5 s at first hand. A crowd no longer shares suspicion. The one run since then failed too.

**This is still open.** On 16 cores shared with other jobs, with a load average over 1,000, the trial raises a false
alarm in about half of its runs, while the senders are starting their sends. Twice the accused was not the receiver but
a node's first rank, and the accuser a rank of the parent node, which probes it only when bypassing its own first rank.
All 63 do that at once, so the guess is that the bypass multiplies the load too. The trial with 255 senders failed in
the same way once in three runs, on 2 shared cores while a job of 4,096 ran beside it. Suspicion is still shared at that
size, and outlives an answer from the suspect. Neither has been run on a quiet machine. The senders meet at a barrier
before they wait; a trial without it has not been run.

**Speed.** At this size a sender's first allowance is 4 KiB, so most messages cost a round trip. The reserve went to
the first 64 senders for good, and the 3.7 million wildcard receives had not ended after two minutes. Now the reserve is
recalled and lent again, and wildcards prefer those that have it. The first version recalled it as soon as a sender
held nothing. That was no cure: the credit was then stuck in messages that wildcards no longer preferred. Nor was the second:
senders that had finalized never refunded it.

**Memory.** With 255 senders the receiver grew by 43 MiB, and by 48 MiB with twice the messages. With one `malloc`
arena that was 34 MiB. The service thread had allocated the early messages, and what the caller freed of them was of no
use to the caller's own arena. So the engine now keeps those buffers for reuse.

Growth is the peak of resident memory, shared pages included. The tests allow two runs to differ by 4 MiB.

| Senders | Messages each | Growth | With twice the messages |
|---|---|---|---|
| 63 | 1,000 | 18.2 MiB | 18.4 MiB |
| 255 | 150 | 37.5 MiB | 35.4 MiB |
| 4,095, with `SHOAL_TIMEOUTS=off` | 1,000 | 48.1 MiB | not measured |

In that last run all arrived in order: 45 s for those taken backwards, and 50 s for the 3.7 million wildcards.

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
it record a third rank's, and pass over calls that say nothing. That change has had no second opinion.

## Fuzzing

A minute each found nothing: handshake 4.7 million inputs, datagram 7.4 million, deframer 100,000, PMI client 1.0
million, PMI server 4.4 million, start-up 630,000. The engine's target runs five engines and damages what passes between
them. Four minutes on three cores found nothing either, but its coverage was still growing, so it deserves hours.
