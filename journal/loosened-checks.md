# Checks and promises that had been loosened

[The second readings](promise-checks.md) found some tests looser than before, and some sentences of the promises weaker. This is what became of each.

## Tests

| Commit | What it loosened | Now |
|---|---|---|
| 82b90a2 | In weather, the 60 s of a call left out one member's timeouts, in every seed | The plain 60 s are back, [in every seed](#the-simulator-as-a-whole) |
| 39ac684, 969e86c | Five budgets of packets while a call is stalled | They stay: the old figures held only because errors came late, and the 10 s come first. The simulated peaks are now 829 of 840, 3,494 of 3,500 and 640 of 650 a second, and the fourth limit is down again from 285 to 230. [On the wire](control-packets.md) 48 nodes sent 225 of 234 |
| 7a1bb25, 7b2524e | Exit handlers that call a barrier before they collect a collective exited with 0, not 1 | The old cases are back in [requests_at_exit.rs](../tests/suite/messages/requests_at_exit.rs), and pass since collectives have [seals](bugs/sealed-collectives.md) |
| Older | The flood of 4,095 senders allowed its receiver 64 MiB | 24, like the small ones. At c292fd0 it grew by under 8 |

The program of 7b2524e ignored what `MPI_Request_get_status` returned, and so took an error for wrong data. It now looks.

These older changes stay:

| What | Why |
|---|---|
| The fleet's flood at full size has messages of 8 bytes | Longer ones [cost only time](flood.md), and that run needs real machines. The engine's own flood of 32,767 senders has up to 5,000 bytes |
| The flood's 4 MiB of noise between two runs | Both runs are held to the 24 MiB too |
| The audit lets an error come 0.5 s before its fault's stamp | The launcher stamps a fault after it has applied it. Faults that ranks make have no such lag |
| In the audit, a fault excuses every later error of its group | The group stays closed, as promised |
| The simulator's model counts no handshake as progress | Nor do the real channels, as their own test shows |

The others were [removed from the oracle](bugs/lenient-oracle.md) or [from the audit](promise-checks.md), and `make large-simulations` runs the ignored tests.

### Three changes to the simulator's oracle

| Commit | What it excuses | Was the old check wrong? |
|---|---|---|
| 41f3235 | A group's majority may get an error from a vote, if ranks that have left it are out of reach and the job has no majority | Yes. It demanded the very rule by which [both sides of a partition went on](bugs/crossed-evictions.md), and one side comes before availability. A group that no fault has touched is still excused nothing |
| 59d8733 | The fifth shrink on a broken link may fail, for all alike | Yes. A shrink is promised a result or an error, and [only an error ends that loop](bugs/long-outage.md). The oracle does not ask for the 48 s of patience, but [lasting_broken_link.rs](../crates/sim/tests/sim/recovery/lasting_broken_link.rs) does |
| 8cdcb5c | Damage to a paused process's frames counts from its waking | No, though it seemed so. [The old check is back](#the-simulator-as-a-whole) |
| 8cdcb5c | A swap is not timed from the loss of one peer while the other is late | In part. That half may be over, which the oracle cannot see. But where it is pending, the error is owed. ed3f704 times it if the error names a peer that has left. [sendrecv_peers.rs](../crates/sim/tests/sim/failures/sendrecv_peers.rs) stages the rest: a kill, a pause and a cut of either peer, for pairs and neighbourhoods. All 12 are in time, so no bug is hidden there |

### A second reading of six later changes

| Commit | As strict as before? |
|---|---|
| cbd17ee | Stricter. The oracle loses an excuse, and a deaf node's revocation is due in 3 s, not after the healing |
| 3d43d5a, ae9c380 | Yes. Expected failures became ordinary tests with the same assertions, and the second has three more cases |
| 0340097 | Stricter. The oracle loses an excuse |
| ed3f704 | Stricter. It can only make an answer due sooner |
| 557bd7f | Stricter about calls in weather and the largest flood. `peek_and_meet` still checks every element, and an error still fails the test that wants data. Seeds that are both lossy and forced kept their excuse, which has since gone |

### A second reading of c4a5d1a and 0c8ccaf

| Change | As strict as before? |
|---|---|
| Three expected failures of channels became ordinary tests | Yes. Two have the same bodies. That of a link which passes only handshakes has its old case, and 31 more |
| `short_frame_is_reported_in_time` takes the caller's latency if that is over 15 ms | Yes. Every older caller gives 50 us, and so gets the 15 ms that it had. The limit of 9.5 s and the waits are unchanged |
| `cut_link_without_descriptors` allows 60 files, not 1,024 | Yes. Its assertion is the same, and it shows what is left of the bug. test_faults.py has the old case: the same ranks and link, a sender that never sends, and the same 10 s. It also forbids an error in the 9 s before the cut. It cuts only TCP, which is no easier to find, and lowers the limit to 256 after the start |
| docs/capacity.md counted only connections in the half of the files | No: that weakened a promise to fit the sockets in reserve. [They now count](bugs/large-packets-untested.md), and the page says "sockets" again |

### A second reading of 352bfea

| Change | Verdict |
|---|---|
| A stalled collective among 1,000 nodes may cost 770 packets a second, not 510 | Allowed: the 10 s come before the budget, it grows only while a call is stalled, and [the cost is recorded](bugs/news-took-six-hops.md). As strict: the simulated peak is 760 |
| The oracle allows 2/3 of a packet for each node beyond 160, not 256 | Allowed. A collective's probes grew by 4/15 of a packet for each node, which is 137 among 512, and the limit by 64. It was also looser by those 64 where only messages were stalled. The oracle now tells stalls apart, and those have the 256 again. A job of up to 256 nodes now has [200](bugs/news-took-six-hops.md#the-shorter-period-passed-the-budget-on-200-nodes) |
| Five expected failures became ordinary tests | Stricter. Their assertions are the same, and one has a further case |

### The simulator as a whole

A reader who wrote none of it held `oracles.rs`, `troubles.rs`, `pace.rs` and `workload.rs`, each as a whole, against 6873b5f. Then each run of a soak was judged three times:
by the oracle of 6873b5f, by that of 1a47bcb, and by the present one. All figures are simulated. These were looser:

| Excuse | Was the old check wrong? | Now |
|---|---|---|
| Damage counted from its sender's waking (8cdcb5c) | No. Frames on the wire are damaged during the pause | It is gone. It had hidden [a late error](bugs/damage-behind-a-pause.md), which is a known issue |
| Seeds that are both lossy and forced had over 60 s for a call | No. Nothing promises a speed, but the limit was the test's | It is gone, and so is the exemption of two seeds by name. Four seeds are expected to fail. They are still held to every other check, and to 60 s apart from one member's timeouts |
| In weather, a late doom such as a revocation put off the error of an earlier fault that had passed. This had not been noticed | No | The error is due from its first cause again, if that is sooner. No seed fails |
| Any shrink from the fifth generation on could fail, if its group had felt any broken link (59d8733). The workload then tries once more | Yes. It wanted every shrink to succeed, and so a loop without end | It may fail only as [documented](../docs/by-hand.md#a-broken-link): five groups in a row with the same members, a broken link in each, and 48 s since the first. No seed fails |
| Ranks that had left the group counted against its majority when out of reach (41f3235) | Yes. It counted in the group, by which both sides of a partition went on | Those within reach now count for it, so only an excess of lost ones excuses anything. No seed fails |
| A swap was not timed from the loss of one peer while the other was late (8cdcb5c) | There were no swaps at 6873b5f. To time all would be wrong, since that half may be over | Every error that blames a peer is timed from that peer's loss: also in a neighbourhood collective, and also for a kill, a pause or a cut. No seed fails. The rest is staged, as above |

Every other change to the four files is stricter, or concerns only calls that the old workload did not make. No act or fault has been taken from the workload.
Two changes outside them stay: `budget.rs` allows more packets to a stalled collective above 160 nodes and to a stalled message above 256, and the model's dials are [up to 32 ms late](bugs/failing-seeds.md), without which seed 2000000031420 fails.

The seeds that had failed:

| Seed | Oracle of 6873b5f | Of 1a47bcb | Now |
|---|---|---|---|
| 2000000000395, 2000000011748, 2000000031420, 2000000034374, 1000005024481, 5016341, 6040096 | Pass | Pass | Pass |
| 2000000032318 | An error after 12.2 s | Pass | Expected to fail |
| 2000000013334, 2000000030243, 2000088000088 | Calls of 65 to 68 s | Pass | Expected to fail |
| 2000000001522 | Exempt by name | Pass | Expected to fail, with 60.5 s |

35,000 fresh seeds passed: 15,000 from 99000000 on, 6,000 each from 1990000000, 1000990000000 and 5000990000000, and 2,000 in weather from 2000990000000.
The excuse for damage, which only weather has, was then only narrowed, so the first 1,200 of those ran again without it, and passed. No fresh seed had over 100 nodes.
The oracle of 6873b5f cannot judge exchanges. Apart from futile shrinks, it failed two of the other 29,000: 1990001379 and 1000990005711, for "no majority".
In the first, three ranks remain of a job of six, one of which had left their group of five. The second was not traced.

### A second reading of that, and of the bound on plans

By a reader who wrote neither 17539a8 nor 8e71a39.

| Change | As strict as before? |
|---|---|
| The excuse for damage, the futile shrinks, the voters, the swaps | Stricter. Each new excuse implies the old one, and each answer is due no later. A swap that is doomed sooner has less of its time judged by `pace.rs`, but then has 10 s in all |
| An error in weather is due from its first cause | Not quite. It also shortened the span that `pace.rs` judges, so a call with 9 s of idleness before that cause and 5 s after it would have passed. Now both checks are made |
| `pace.rs` | Stricter. No seed has over 60 s, and the other limits still apply to one that fails for it |
| The list of seeds that once failed | Yes. The five that left it still run, and any other failure of theirs fails the test. It goes on failing as expected while even one of the four is slow |
| `a_plan_is_held_once_and_goes_when_its_group_is_closed` | Stricter. The job is the same, and both limits are lower |

Both reasons for calling an old check wrong are true. Each demanded what was itself a reported bug: a shrink that succeeds for ever on a broken link is `recovery_loops_on_broken_link`,
and a majority of the group is `both_sides_of_partition_go_on`.

**`budget.rs` above 256 nodes.** The budget may grow by what the 10 seconds need, only while a call is stalled, if it stays bounded, is tested as strictly and is recorded.
The allowance is 2/3 of a packet a second for each further node, which makes 370 at 512 nodes against a peak of 364, and [the design](../docs/design/failures.md#200-packets-a-second) has the figures.
But it was not only for stalls. The wait of a process that was killed had no end, and so counted as a stall for the rest of the run. It now ends with its process.
Any wait of 0.3 s still earns the allowance for each window of 5 s that it touches.

A third reader found both changes at least as strict. In `budget.rs` a stall can only end sooner. In `oracles.rs` the time past due is the same expression as before,
and the span that `pace.rs` judges has the same start and ends no sooner.

### The four slow seeds

All four have three things at once: a tenth of all packets lost, a cost model that cuts streams into slabs of 4 KiB, and connections that hold one frame. Two force no algorithm.
Each was run again with one of the three taken away. This is its longest collective, in seconds (simulated):

| Seed | As it is | No loss | Connections of 4 MiB | The default cost model | Frames on its busiest channel |
|---|--:|--:|--:|--:|--:|
| 2000000001522 | 60.5 | 1.8 | 5.2 | 7.1 | 963 |
| 2000000013334 | 68.3 | 0.2 | 13.0 | 7.6 | 1,194 |
| 2000000030243 | 68.7 | 8.3 | 8.6 | 13.5 | about 1,085 |
| 2000088000088 | 65.1 | 35.7 | 19.9 | 7.2 | 959 |

A fifth, 2000880000458, has all three too, and slow nodes. Its figures, in the same order, are 100.8, 23.5, 10.6 and 14.3 s.
It passes every other check, among them that the call is idle for at most 10 s and takes under a minute apart from TCP's timeouts.

The library does not idle. In each seed's long calls that were looked at, frames were in transit at every instant, and for over 99% of the time some member was waiting out a timeout of TCP after a random loss.

With one frame in flight no later packet reveals a loss, so each costs at least 200 ms. A thousand frames in a row then lose 22 s on average to their own losses alone, and more as timeouts double.
Two leaders have four such channels, for the data and the grants of each direction, and each waits for the others. The calls take about three times 22 s.
The last seed also has a node that takes in 375 packets a second, which is slow with no loss.

So the time is what so many round trips cost. Their number is the library's choice, but it is what the seed asks for: its cost model is there to make kilobytes take as many rounds as megabytes do.
No kernel holds only one frame of 250 bytes. Nothing was changed, and the seeds stay expected to fail, since the limit is the test's.

### The changes since 0.1.0 to endings, launches and handles

Read by somebody who wrote none of them, up to 7ef7137a. The Fortran tests were not read.

| Commit | Change | As strict as before? |
|---|---|---|
| 2989c9bd | The oracle allows an error from finalizing | It had to. It allows one only after a fault that struck the caller or the last generation, and now forbids success before every member has come. A fault that has healed still excuses it |
| 2989c9bd | Simulated and real tests that lose a rank expect that error | Yes. Each demands one outcome, and most the culprit or the class. Limits, seeds and workloads are the same |
| ab6ccb28, 1f98fec5 | Recovered jobs have status 0, not 137 or 1 | Yes. Each still demands one status. The three jobs with forked children now run out of turn, side by side |
| ab6ccb28 | The audit takes the status that is due from what `MPI_Finalize` returned | **No.** A false error excused its own status of 1, even with no fault. `finalize_fails_for_a_cause` now forbids that. After a fault, only the simulator and the suite judge whether the error was due |
| ab6ccb28 | The doctored record in which an emptied machine exits with 0 was replaced by its converse | No. It is back, for a job that failed |
| 2cd28d15 | A daemon that is killed fails the job | Stricter |
| ff001550 | Launches have names | Yes. The four ways to miss a job are all still refused, and a fifth. Two tests of jobs with no name went, since those are refused |
| 44ed9005 | Cases in which ranks went on after a null handle | They had to go. Their ten kinds of call and four agreements must now end the job. mpi4py's two tests are excused on one rank too, where they could pass |
| 78ce9467, 83abfca1 | Tests of replaced descriptors keep the soft limit at the hard one | Yes. That is where the old check still runs, and six new tests cover the rest. What is left of the race, and unflushed text, moved from the known issues to what is not promised |
| 99e95d26 | The adopting wrapper's test hides Hydra's option in a file | Yes. The same ending is reached |
| bc930bf7 | The files' victim dies later | Yes. The same write must fail in the same 10 s |
| 93bd8161 | Leaks and copies are counted, and not resident size | Nearly. The limits and workloads are the same, and untouched heap now counts. A copy in a mapping that is gone by the end would be missed, where the peak of resident size saw it |
| 93bd8161 | The report's figures must equal the run's trace, and have no upper bound | Stricter about the arithmetic. A clock that ran fast in both would now pass |
| 93bd8161 | `shoal status` may name a straggler in a live job that is healthy | **Looser, though the old test was wrong,** since a busy machine makes true stragglers. Recordings of 384 ranks hold the judging. A false lateness of under 50 ms in the measuring would now pass |
| 7ec46704, ff9434e7, cfd568fc | Linters, the merged simulations, and no core for the launcher | Yes. No assertion changed. The check that each known issue is listed moved to `tests/docs` |

What 93bd8161 had lost has since been restored as far as a busy machine allows:

| Lost | Now |
|---|---|
| A copy in a mapping that is gone by the end | The address space is padded up to its peak before the calls, so any mapping raises that peak, touched or not. The limits are the same |
| The report's upper bounds | Each rank times its calls by the kernel's clock, and the trace may exceed that by 1% at most. The old bounds allowed twice the sleep |
| No straggler in a live job that is healthy | Only in part: beside a late rank no other may be named, by any amount. A healthy job of 32 ranks was tried, and in 4 runs of 10 at a load of 40 to 60 a rank that sends halos was named, by 54 to 92 µs. That is not traced, so healthy jobs stay with the recordings |

Two checks in `mistakes` of files.c now ask for the class of their errors, since [an unhandled one fails the job](finalizing.md#a-second-trial). They demand what they did.

## A spoilt collective that may still be exact

Two tests in [requests_at_exit.rs](../tests/suite/messages/requests_at_exit.rs) demanded an error of a sum whose buffer is spoilt as its rank exits. One was new.
The other, `a_collective_whose_buffer_was_freed_before_a_failing_exit_fails`, was older, and had been an expected failure. On crowded cores one got the exact result in 8 runs of 50 (measured), since its data had left before it was spoilt.
That keeps the promise, so the tests were wrong. They now accept either outcome with that buffer, and demand the error with one ten times as long. Wrong data fails both.
Somebody who did not write the change read it, and found it as strict.

## Sentences of docs/promises.md

The page had gained many exceptions since 6873b5f. It was held against that commit sentence by sentence, as were the README, docs/recovery.md and docs/settings.md.

### Taken back

Each promise has its old strength again, or more. What breaks it is a bug, with a line in the [known issues](../docs/known-issues.md) and a test that is expected to fail.

| The exception that has gone | Its test |
|---|---|
| A rank can succeed in a neighbourhood collective on which ranks disagree | [mismatches.rs](../crates/sim/tests/sim/collectives/mismatches.rs) |
| Valid calls fail after rejected ones, or "unless all members made as many such calls". Agree and shrink were only never refused "for an earlier error" | [A new one](../tests/known/valid_call_fails_after_an_invalid_one/README.md), and that of the wrong match, [since mended](invalid-handles.md) |
| An unsupported collective closes its communicator only at the next call | A new one, [since mended](invalid-handles.md) |
| Valid calls fail after crossed ones | [random_series.rs](../crates/sim/tests/sim/create/random_series.rs) |
| Crossed calls wait for the deadline if there is another thread | [A new one](../tests/known/crossed_calls_wait_for_the_deadline/README.md) |
| The fifth shrink on a broken link fails | [A new one](../tests/known/fifth_shrink_is_refused/README.md) |
| A cut-off rank's abort ends its side | [A new one](../tests/known/cut_off_abort_ends_its_side/README.md) |
| Some waits outlast a finalized peer | [Of a wait for any](../tests/known/waitany_outlasts_a_finalized_peer/README.md), and [of tests and threads](../tests/known/orphan_waits_for_the_deadline/README.md) |
| `MPI_Sendrecv` keeps its error after 16 copies | [compound_requests.rs](../crates/sim/tests/sim/collectives/compound_requests.rs) |
| An exit handler's requests can fail | [Its own](../tests/known/exit_handler_cannot_finish_request/README.md) |
| Some slow links are taken for broken | [repairs.rs](../crates/transport/src/channel/tests/repairs.rs), [full_links.rs](../crates/transport/src/channel/tests/full_links.rs) |
| Late errors, such as of damage during a pause | Each has its own line |
| Hydra and programs that need a wrapper | [Its own](../tests/known/hydra_kills_survivors_of_a_plug_in/README.md) |
| A late leader fails healthy groups, and a member can be hidden | [invalid_arguments.rs](../crates/sim/tests/sim/create/invalid_arguments.rs), [stalled_calls.rs](../crates/sim/tests/sim/create/stalled_calls.rs) |

### What stays changed

Where a promise collides with another, a right answer comes first, then one side of a partition, and the 10 s before the budget of packets.
Each of these was asked for with the mend of a known bug, or is a limit that has been shown to have no fix.

| Changed since 6873b5f | Why |
|---|---|
| A majority is of the job, and not of the group or of an intercommunicator's two | It is the one rule of eviction that was asked for. Otherwise [both sides of a partition go on](bugs/crossed-evictions.md), and one side comes before availability |
| The receive of a send that was unfinished at `MPI_Finalize` fails | It [got wrong data](bugs/buffer-read-after-finalize.md), and an error is better than a wrong success |
| Agree, shrink and rebuild fail at `SHOAL_DEADLINE`, where they waited "however long it computes" | They [hung for ever](bugs/late-for-an-agreement.md) on a stuck rank, and were to obey the deadline |
| Messages and idle spares have a deadline if one is set | [That setting](bugs/deadlines-for-messages.md) was owed. It is off by default |
| `MPI_Waitall` can return while requests are pending, as MPI allows | No wait may outlast a failed peer, and [this one did](bugs/wait-for-all-kept-an-error.md) |
| `MPIX_Comm_get_failed` also lists members that an agreement found to have left | Otherwise [no agreement succeeded again](bugs/departed-members.md) |
| Start-up fails if builds or four settings differ | They gave [a wrong sum](bugs/unequal-settings.md), and were to be one clear error |
| docs/recovery.md describes the fifth shrink's error | The loop of recovery [had to end](bugs/recovery-loops.md), by going on or by an error. The promises make no exception for it |
| A node that was paused listens before it blames | [No design can avoid it](../docs/design/failures.md#a-node-that-was-paused). It is among the known issues too |
| Groups on a cut-off side carry on | Groups with no failed member must, and [that side cannot know more](bugs/acting-in-doubt.md) |
| Some errors can be passed on only by a late leader | [Nothing can be known sooner](bugs/guesses-about-a-late-leader.md). It is among the known issues too |
| The budget of 200 packets a second grows while a call is stalled | The 10 s come first. The known issues say so too |

### A bug that had no line

An earlier reading found one more. **New channels give a false alarm on a link with long round trips.** Only the design's page said so.
In simulation, crossed dials and crowds of 64 bear round trips of 1.6 s. At 2 s a crowd to 64 receivers failed in all 8 seeds, crossed dials in 2, and a crowd to one receiver in 1. A lone channel bears 3.4 s, and fails at 4.
It now has its line, and tests in [repairs.rs](../crates/transport/src/channel/tests/repairs.rs). [Two fixes were tried](bugs/slow-lossy-and-crowded.md#round-trips-of-2-s-and-more).
