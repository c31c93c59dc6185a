# Nodes that were paused in turn took each other for paused

No case: [the check of the promises](../promise-checks.md) found it.

**How it showed.** Two nodes were paused in turn for 1.1 to 1.8 s each, and a healthy rank "did not answer for 7.2 s" in 3 runs of 94 (measured).
In simulation that also came to a job that was suspended again 0.1 s after it had resumed, which [the last fix](late-riser.md) had let in.

**Causes.** Such nodes hear each other once in two turns, from the answers that queue while they are paused. There were three.

1. **The queue could be lost.** All processes of a node wake to a lapsed lease. The holder read the queue before it beat, so another could depose it before its commit. One such loss makes a silence of five turns.
   A staged test shows the race. That it caused two of the real failures, which blamed a whole node, is inferred.
2. **Answers were dated too early.** One that had waited through a suspension counted as old as its question, which could be a whole turn older. It also inherited what the clock had left out of all earlier suspensions.
3. **Others counted on from a listing that was never meant to last.** A node that wakes lists a process that has yet to beat, and takes that back a tick later. If it pauses first, nobody hears that.
   The doubt about such listings covered only heartbeats dated before a suspension, and no gap of under 1.5 s.

**Fix.**

1. The holder renews the lease before it reads (`Lease::renew`).
2. An answer cannot have come before the suspension began, or it would have been read. So that is its date, and only that suspension is left out.
3. A heartbeat of the first 3 s after a pause is *early*. If the node pauses after its date, it gives the listed silences 2 s more, for 2 s after it wakes (`Membership::grace_ms`).
   A silence that was listed as soon as it was due gets no grace. Not to count on at all was tried first, and put a real error off to 11.8 s.

**Tests.** `a_holder_that_wakes_does_not_lose_what_has_queued_to_a_rival`, in [letter_tests.rs](../../crates/transport/src/control/letter_tests.rs).
In [suspensions.rs](../../crates/agent/src/tests/suspensions.rs): `the_halves_of_a_job_may_take_turns`, `also_turns_of_two_seconds`, `a_job_may_be_suspended_again_just_after_it_has_resumed`, and for the bound on the grace `but_two_pauses_do_not_put_off_an_error`.

| Simulated runs with a false alarm | Before | After |
|---|--:|--:|
| 24 turns of 1 to 1.8 s, on 2, 6 and 20 nodes | 27 of 3,000, 59 of 1,500, 22 of 150 | 0, 0, 0 |
| The same of 1.4 to 2 s | 460, 328, 128 | 0, 0, 2 |
| One to three suspensions, with nodes up to 2 s apart | 12 of 6,000 | 2 |

With real processes, none of 108 runs failed (measured).

**Cost.** One more compare-and-swap each time the holder wakes. No packet changes. A process that stops, and whose node then loses power, is found up to 2 s later by a node that pauses meanwhile.
With up to three pauses of 2 s among those two faults, 8 of 5,989 simulated runs took over 10 s, and as many did before. The latest took 10.6 s, and 10.7 s before.

**What is left.**

- A node listens for 3 s after a suspension, and a further pause of under 1.5 s counts as listening. So a job whose nodes are 1.5 s out of step, and that is suspended again at once, can still have a false alarm.
  `also_if_its_nodes_are_further_out_of_step` is expected to fail. To listen afresh after each pause would, by the sum of the constants, put a real error off to 11.2 s if the agent is taken over just then.
- The two runs on 20 nodes need a turn between waking and reading the queue, and pass without one. The real driver takes such a turn only if it is stopped between reading and looking at its clock.
  `also_among_twenty_nodes` is expected to fail.

## Attacked

**The grace makes some errors late that were on time.** The totals above hide that: the late runs before and after are mostly different ones.
A process stops. The job pauses from 2.4 to 4.4 s and from 6.8 to 8.8 s, and the rest of the process's node stops at 5.6 s.
With real processes the error came after 9.0 to 9.1 s before the fix, and after 10.4 to 10.9 s with it (measured, 4 runs each).
The listing of 5.6 s is early, so it gets 2 s, and the clock has left out 0.5 s of each pause. `nor_do_two_pauses_of_two_seconds` is expected to fail, and would pass without the fix.

| Simulated, 3,000 runs each, with pauses of up to 2 s | Late before | Late after | Late only after | Latest before, after |
|---|--:|--:|--:|--:|
| A node is lost, up to 8 pauses | 0 | 0 | 0 | 9.4 s, 9.4 s |
| A process stops, up to 3 pauses | 0 | 0 | 0 | under 10 s |
| The same, up to 8 | 7 | 8 | 1 | 10.6 s, 11.5 s |
| A process stops and then its node is lost, up to 2 pauses | 7 | 5 | 5 | 11.4 s, 10.4 s |
| The same, up to 3 | 29 | 28 | 21 | 12.6 s, 10.7 s |
| The same, up to 8 | 132 | 112 | 89 | 15.0 s, 12.7 s |

A run counts as late if the observer was running after 10 s and had not found the process. No fault went unreported: the grace is taken off a silence once, and does not add up.

**An older cause.** A node that never runs for 2 s on end counts a process's silence by its own clock, from the turn in which it saw the last beat. That can be a whole pause after the beat.
`nor_do_four_if_the_node_lives` is expected to fail, and would also without the fix. To count more is to blame a process that only sleeps with its node.

**Tried and not kept** (simulated). Each buys time with false alarms, which are worse. For the same reason the fix stays.

| Instead | Late runs | False alarms |
|---|---|---|
| A grace of 1.5 s | 2 of 3,000, for 28 | 8 of 5,000 double suspensions, for 7. In turns on 20 nodes, 2 of 200, for 1 |
| A grace of 1 s | none | In turns on 6 and 20 nodes, 9 of 1,200, for 1 |
| No grace for a listing of over `WAKING_SILENCE` | 386 of 2,500 that aim at the grace, for 731 | None more in those double suspensions, but new ones if the job runs for only 0.1 s between them |
| No grace | none of those 2,500 | 179 of the 5,000 |

**The lease held.** `renew` is the same compare-and-swap as a commit, with the same buffer. So a deposed holder still commits nothing, and a packet is read once.
A holder that is stopped between renewing and committing still loses what it reads, as the network might. That is by reading the code.
With real processes, one of a node's two was stopped or killed within 10 ms of the node's waking, or was stopped while the rest paused three times. All 24 runs had their errors in time (measured).

## Short pauses no longer add up

**Cause.** Both late cases came of treating every pause as an excuse, also for a process that its node had already seen stand still while it ran.

**Fix.** A process is *watched* once its node has run for 0.5 s without its beat, and has had no pause of over 2.25 s. Its listed silence is then at most 0.5 s short of the true one.
The status says so, and another node then takes what its clock has left out of short pauses off the grace. Nodes that are paused in turn list processes that are about to wake, which are not watched.

**Tests.** `nor_do_two_pauses_of_two_seconds` and `nor_do_four_if_the_node_lives` failed before, and pass.

| Simulated. Half of the pauses last 2 s | Runs | Before | After |
|---|--:|--:|--:|
| Late: a process stops, up to 8 pauses | 6,000 | 22 | 0 |
| Late: its node is lost too, up to 2 pauses | 3,000 | 36 | 0 |
| The same, up to 3 | 3,000 | 131 | 3 |
| The same, up to 8 | 3,000 | 602 | 16 |
| False alarms: turns of 1.4 to 2 s on 20 nodes | 600 | 1 | 1 |
| Two to four short suspensions, processes up to 1 s out of step at either end | 2,500 | 0 | 0 |
| The same, up to 2 s | 2,500 | 11 | 12 |
| Two or three of up to 7 s, and 2 s out of step | 2,500 | 26 | 26 |

**Cost.** A status has one more byte. In the one new false alarm, a process ran for 0.1 s in 8.2 s, and its node was then stopped for 5.5 s. Until that node wakes, the others see just what they would if the process had stopped and the node were lost.

**What is left.** A node that is lost before it has watched the process leaves a listing like those of a job that is paused in turns. To count on from that in full would blame a healthy rank after five turns of 2 s.
`nor_do_four_if_the_node_is_lost_just_after_the_first` is expected to fail.

**Attacked** (simulated). 256 agents in a stalled collective were suspended for up to 14 s, and up to 2 s out of step, and nobody was taken for silent. Those nodes had one process each, so they say little about one that is watched.
The same runs [blamed a link](pause-behind-a-queue.md), which is mended.
