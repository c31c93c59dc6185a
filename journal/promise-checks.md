# Repeats of the check of the promises

Each repeat holds recorded histories against [the list of promises](../tests/audit/promise-list.md). [Another entry](loosened-checks.md) says what became of the checks that had been loosened.
There are two checks. [The audit](../tests/audit/README.md) is the project's own. *The history check* was written apart from the project:
its 73 scenarios give each node a process and a network namespace, and break things at random moments under load. No two of its runs are alike.
All figures are measured, on 6 cores of a machine that was busy with other work.

## Before the fixes: 6873b5f

The history check: 64 of 73 scenarios held, with 1.8 million calls. The slowest error took 35.1 s, and the slowest agreement 45.6 s.

The audit had passed 1,062 of 1,062 runs at this commit while about 100 bugs stood. Its workload is one loop, in which all ranks make much the
same calls, and most of those bugs need ranks that do different things at set times. So it gained a player of scripts, and 137 seeds.
A new kind of request is now a function of ten or twenty lines. On the unfixed library 48 of the new seeds broke a promise:

| Family | Runs that broke a promise | How |
|---|---|---|
| overlapping_shrinks | 4 of 6 | Both sides of a cut went on (P43 to P45) |
| cancels | 1 of 6 | A send was neither cancelled nor received (P10) |
| exit_with_calls_pending | 4 of 6 | Success with wrong data (P18) |
| freed_requests | 6 of 6 | Buffers were in use after `MPI_Comm_disconnect` (P10, P40) |
| thousands_of_frees | 3 of 6 | A message that had been sent was refused (P12, P14) |
| halos_behind_a_backlog | 5 of 6 | A hang with no fault (P15) |
| spares_that_pause | 4 of 15 | A recruited spare hung in its next agreement (P47) |
| another_user | 3 of 4 | A hang, or a broken link (P56) |
| warning_signals | 6 of 6 | The launcher killed ranks that handled the signal (P76) |
| cancels_after_the_receiver_left | 4 of 6 | An unmatched send was not taken back (P17) |
| full_link | 2 of 4 | An error with no fault (P29) |
| small_packets_while_computing | 4 of 4 | Errors after up to 21 s (P22, P25) |
| only_tiny_packets | 2 of 8 | Errors after more than 10 s (P22) |
| Nine others, aimed at no known bug | 0 of 54 | |

The first thirteen were written from known bugs, and four of them were sharpened until they showed theirs.

The audit was made stricter in three ways at the same time. With them 107 old seeds still passed on the unfixed library.

- A reduction's operands no longer repeat every 13 elements. They still take only 13 values, in an order without a period.
- `messages_in_order` believes no cancellation whose letter had been overtaken before it began, and a failed wait excuses no letter. That last excuse went once
  the library left no such gap, so the 107 runs still had it.
- `no_false_alarm` takes a pause for an excuse only once it has lasted 2 s, and a silence not for a group made 10 s after its end. The 0.5 s of lag
  remain, also in those 2 s, for faults that the launcher stamps after it has applied them. A fault that does excuse still excuses every later error in its group.

## The first repeat: eddea1b

The check ran three times as the fixes landed, on builds without link-time optimization. No run showed a wrong answer, lost data, a hang, or a bug that was not known.

| Commit | History check | The audit's new seeds | Its old seeds |
|---|---|---|---|
| f279399 | 66 of 73 held | 95 of the first 102 held | 29 of 29 held, among them all that CI runs |
| 4065414 | 65 of 73 | 131 of 137 | 72 of 72, of those from 10000 on |
| eddea1b | 68 of 73, with 1.4 million calls | 133 of 137, with 1.5 million calls | Not run |

The whole of `make audit` was not run: on those cores it would take over an hour. What was still broken, worst first:

| Promise | Scenario | What happened |
|---|---|---|
| P48, P46, P29 | lonely_link | One of 64 nodes, with one link left, was evicted, at 4065414. It held in the other two runs, but it always came and went |
| P47 | mute_spares | A rebuild took 43.6 s |
| P47 | thousands_of_agreements | 12,000 agreements at once took over 32 s, with no fault |
| P22, P25 | late_rank_large_packets; seeds 26001, 26004, 26007 and 26010 | A link dropped large packets while the sender computed. The error took up to 23.2 s |
| P23 | leave_many_stalled | A rank finalized beside 400 stalled communicators. The error took 21.0 s |
| P24 | three_faults | The error took 10.3 s |
| P24 | link_then_partition | 13.6 s and 13.9 s in the first two runs. It held in the last, as it once did before the fixes |

Two more were broken at 4065414 and held at eddea1b, after fixes that aimed at them: bridge_with_late_leader (P26), in one run,
and full_link (P29), in four.

Two of the new checks were wrong, and each objected once to a right record. Those two runs are counted above as held.

- Seed 18046: a death failed one rank's `MPI_Comm_dup`, and `survivors_go_on` wanted that rank in the shrink of a communicator that it did not have.
- Seed 18030: a rank was stopped after it had waited for its second receive and before its first. `cancelled_or_received` took the second for the first.

## The repeat after the last fixes: ad2b97d

The build had no link-time optimization, and the runs shared 12 cores of a busy machine. No run showed a wrong answer, lost data or a hang.

| Check | Held | Calls |
|---|---|---|
| The history check | 69 of 73 | 1.0 million |
| chaos, borderline, lonely_link and bridge_with_late_leader, three more times each | 12 of 12 | 0.4 million |
| The audit's new seeds | 132 of 137 | 1.8 million |
| A sample of its old seeds, with all that CI runs | 47 of 47 | 1.0 million |

| Promise | Scenario | What happened | Known? |
|---|---|---|---|
| P22 | Seeds 27001, 27002, 27004 and 27005; small_packets_only | A link passed only packets of 92 to 108 bytes. Some ranks had no error until it healed, after 14 or 15 s | **A regression** |
| P24 | link_then_partition, three_faults | The errors took 13.6 s and 10.2 s | Yes |
| P47 | thousands_of_agreements | 12,000 agreements at once took up to 36.3 s, with no fault | Yes |

**The regression.** The README knew of an error after 12 s on such a link. These runs do not show that it would come at all, and the known issue's own test took 24 s.
The four seeds come and go, so they were run on other commits too:

| Commit | Runs that broke P22 | Slowest |
|---|---|---|
| 6873b5f | 7 of 15 | 12.9 s |
| eddea1b | 0 of 8 | 8.8 s |
| c05eae3 | 0 of 4 | 8.8 s |
| 6083753 | 2 of 4 | Until the link healed |
| Four later ones | 9 of 16 | Until the link healed |

So it came with 6083753, which lengthens the probation more slowly. The one other change to the crates since c05eae3 concerns Hydra.

**Seed 19007** is the fifth that did not hold: `job_ends` wanted status 0 and got 137. A spare was paused, and the last of the three ranks was killed 0.8 s into its rebuild, before any spare had joined.
Nobody was left to go on, so 137 is right (P75), and the check seems wrong to count on that rebuild. Why the rebuild waited was not traced. Three more runs held, as did one at 6873b5f.

**What the runs do not reach.** By the README's known issues, these of P1 to P60 are broken too: P1, P10, P18, P23, P25, P26, P29, P33, P35, P37, P39, P46, P48, P52, P56 and P59.
So is P58 as the list has it: since 23781ce, a stalled job of over 100 nodes may send 1,000 control packets a second, not 200. That makes 20 of the 60.

## The repeat at a254cca

The build had no link-time optimization. The runs shared 4 cores of a machine whose load was between 50 and 500. No run showed a wrong answer, a lost or doubled message, or a hang.

| Check | Held | Calls |
|---|---|---|
| The history check | 69 of 73 | 1.1 million |
| The audit's seeds 18000..18102, 19000..19015, 26000..26012 and 27000..27008 | 137 of 137 | 1.0 million |
| A sample of its older seeds, with all that CI runs | 197 of 198 | 1.9 million |
| Fifteen new families: rows 144 to 151 of [its tables](../tests/audit/README.md) | 188 of 188 | 0.6 million |

| Promise | Scenario | What happened | Known? |
|---|---|---|---|
| P42, P46 | Seed 25016 | Links were broken for 40 s. The fifth shrink failed on all 8 healthy ranks, which took that for being left out | [A regression](bugs/long-outage.md) |
| P50 | Seed 19007, run 24 more times | In 5 runs a rebuild succeeded, its last member died within 70 ms, and no spare joined | [New](bugs/spares-lost-with-the-last-member.md) |
| P58 | `make budget` | Stalled nodes sent up to 212 packets a second while `shoal status` looked | [New](bugs/status-over-budget.md) |
| P24 | link_then_partition, three_faults | The errors took 12.4 s and 10.2 s | Yes |
| P26 | bridge_with_late_leader | The error took 10.6 s. It came when the group's own late leader did, so the load was not the cause | Yes |
| P47 | thousands_of_agreements | 12,000 agreements at once took up to 36.8 s | Yes |

The regression on links that pass only tiny packets has gone: the slowest of those errors took 8.8 s.

**33 of the 60 promises hold, as far as is known.** By these runs and the README's known issues at that commit, these 27 are broken: P1, P10, P18 to P20, P22 to P26, P29, P32, P33, P35 to P39, P42, P46 to P48,
P50, P52, P56, P58 and P59. P57 counts among the 33, but is only simulated. The last repeat counted 20 as broken. P42 and P50 are newly found, and known issues also break P19, P20, P32, P36 and P38.

**Seed 19007 had two causes.** Its rebuild waited 0.6 to 0.8 s in 9 of those 24 runs, probably whenever the paused spare held its node's agent. The last member is killed just then.
In 3 runs the rebuild had not returned, and the check was wrong to want status 0. It now wants 137 there, and refuses 0. In 5 the rebuild had succeeded, and those still fail.

**Again at 727cf67,** 33 commits later: 70 of the history check's 73 held, with 1.4 million calls, and so did 54 scripted seeds. thousands_of_agreements held, in 28.6 s.
link_then_partition, three_faults and bridge_with_late_leader were as late as before.

### Tests that were made stricter
- The receiver of a small flood may grow by 24 MiB, not 64. It grows by 10 to 13.
- `make budget` judges the node that runs `shoal status` too.
- Left as they were: the flood at full size, the fleet's 8-byte flood, and the 0.5 s for a fault's stamp. No test replays a handshake of the measuring.

### A second reading of changed tests
- **The ledger's tests in 158f7cb are as strict.** Evictions have no author any more, and a stale motion stands in for an outcast's eviction. They fail if a motion of an old term is merged, or if an outcast may abort.
- **The budgets in ad2b97d are stricter than those before it, but not than the promise.** They hold measured peaks of 500 to 3,700 packets a second, where P58 says 200. The simulator's limit fell at every size up to 2,500 nodes.
- **The tests of votes and reminders can fail.** With eight sets of bugs planted in turn, 11 of the 12 in `votes.rs` failed, and 8 of the 9 in `reminders.rs`. No planted bug aimed at the other two:
  `a_node_that_was_cut_off_for_long_stays_…` and `a_late_member_is_waited_for_after_the_other_group_has_recovered`.

### A second reading of this repeat's own changes
- **`job_ends` is right, and as strict.** It wants 137 only if every process that joined was killed and no rebuild succeeded, and then refuses 0. A spare that joins is such a process, so its job must still end with 0.
- **The flood's 24 MiB is stricter,** and no other limit or workload changed with it.
- **`make budget` is stricter.** The node of `shoal status` had no limit, and its allowance is the documented one. It uses about 85 to 110 of those 120 packets a second.

### What docs/promises.md says more weakly than at 6873b5f

| Sentence | Is there a proof? |
|---|---|
| Going on takes a majority of the job, where it took one of the group | Yes: [two groups' majorities can be on different sides](bugs/crossed-evictions.md), and an eviction holds in all groups |
| A cut-off rank's abort ends its own side, where it ended that rank alone | Yes: it cannot tell whether it was left out, and otherwise [a fatal error would not end the job](bugs/acting-in-doubt.md) |
| After a mismatch, ranks whose neighbours were right may get the error only from their next call | Yes: they wait for neighbours only, as was always promised |
| Different groups, labels or tags wait until the deadline | Yes: they look like correct calls whose other members are late |
| A group hears of no fault in the other until all its members have entered | Only if the late member is the leader |
| The other group fails after 5 s, even if the late leader would have shrunk first | No. It is a new false alarm |
| At `exit`, buffers must be intact, and sends beyond 64 MiB fail | In part. Two known issues have the arguments, and tests: [the first, since mended](bugs/sealed-collectives.md), [the second](../tests/known/exit_handler_cannot_finish_request) |
| A full link that drops large packets can add 20 s, where it promised 10 for stuck data | No |
| Receives from more than 180 nodes, or 90, are late, where it said jobs of more than 400 | No. The figure is calculated |
| Ten thousand agreements can pass 30 s | No. It replaces a crash |
| Sends to live ranks have no deadline, where it named only receives | Yes: see below. They never had one |

A send whose receiver never comes looks like one whose receiver is still computing, which a correct program may do for any time. So a default deadline would be
an error with no fault. `SHOAL_MESSAGE_DEADLINE` gives sends one, as `a_receiver_that_comes_after_a_sends_deadline_gets_an_error` shows.

One sentence was unchanged and no longer true: shrink is "never refused", though the fifth on a broken link fails. It now names that error, which [cannot be avoided](bugs/long-outage.md).
The wording that older failures had added is gone wherever the bug was fixed. What remains is for open bugs: 3.5 s if a crowd dials, blocked ports, several interfaces, spares in turn, and buffers that are not saved.

## The repeat at 6c52c33

A release build, on 5 cores of a machine whose load was between 20 and 270. No legal program got a wrong answer, lost a message or hung.

| Check | Held | Calls | Slowest error |
|---|---|---|---|
| The history check | 73 of 73 | 1.3 million | 8.7 s |
| The audit's seeds from 18000 to 19014 and from 25000 to 28014 | 254 of 254 | 2.5 million | 8.6 s |
| A sample of its older seeds, with all that CI runs | 146 of 146 | 1.4 million | 7.8 s |
| Nineteen new families: rows 152 to 162 of [its tables](../tests/audit/README.md) | 137 of 141 | 0.4 million | 7.9 s |

The slowest agreement took 27.3 s, in the history check. The four runs that did not hold show two new bugs:

| Promise | Scenario | What happened | Mended by |
|---|---|---|---|
| P46 | Seed 19106 | Two of Hydra's hosts lost their last ranks within a millisecond. It wrote the news to a proxy that had gone, died of SIGPIPE, and took the survivors with it | A shield that keeps its host in the job meanwhile |
| P59 | Seeds 19112, 19126 and 19140 | Two signals were sent to every process, one at once after the other. The sentinel had ended at the first, so each rank got the second twice | A sentinel that stays |

On a busier machine these two families failed in 9 of 12 runs without those fixes, and in none of 12 with them. Five of six hosts that crash in a row
killed Hydra in 3 of 6 runs, and with the fix in none of 15.

A third finding breaks a rule of MPI, and is part of [an issue that was mended later](bugs/sealed-collectives.md). If one exit handler starts a send and registers another,
that one runs before the send is copied, and the receiver gets whatever it writes. The player did so at first, and now registers all its handlers before it exits.

Two new scenarios were wrong at first, and were mended before they were counted. Seed 19517 made hundreds of groups one after another while a tenth of all packets were lost,
and was still advancing at the audit's limit of 90 s. Seed 19105 counted its signals at a set time, before the last can be shown to have been sent.

Tried once, outside the audit: four teams rebuilt at once, and each first member died as soon as a rebuild returned, with loss and delay. In all 112 runs the spares went on.

**Again at 3d1c6d2,** 32 commits later and before those two fixes: the history check held in 73 of 73, with 1.0 million calls. Its slowest agreement took 29.1 s of the 30.
Of the new seeds and those from 26000 to 27007, 154 of 161 held. Six of the other seven were of the two families above.

**The seventh, 19117, looks like a fault of the check,** which has not been changed. Rank 2 was paused with several messages on their way to rank 3. Two receives had probed
one each, and failed for want of their data. A third, which was pending with them, got a later message that had arrived whole. So nothing was lost in silence, but
`wildcards_keep_the_order` takes a failed receive for one that had no match. The record does not say which message a probe found, so that part is inferred.
Read strictly, "a prefix without gaps" (P11) does not allow it. The history check does, for receives that were pending together.
It has since been staged, and [was a bug of the library](bugs/gap-behind-a-wildcard.md): the third receive was the one that had probed.

**42 of the 60 promises hold, as far as is known.** By the README's known issues and the limits at 3d1c6d2, these 18 are broken: P1, P10, P18, P22 to P26, P29, P32, P35 to P38, P42, P46, P58 and P59.
The first three break only in programs that free a pending request's buffer, which MPI forbids. P57 counts among the 42, but is only simulated.

### A second reading of the tests that were changed since 231d154

| Commit | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 7efd294, 3cbb2e3 | Out of date: the library exports two more names on purpose | Yes. The list is still compared exactly |
| 328ef86 | Yes. A barrier may overtake a matched message's data | Yes |
| 07d0433, 96e3a8f | Out of date: a rebuild returns later | Yes, and the second is stricter |
| f4626ec | Too lenient | Stricter |
| a332fa3 | No. It added an excuse | 04f6b22 took that out again |
| 147c656 | Yes. A receive from any rank fails for a member that never got the group | Yes, though it knows such a receive by the library's own text |
| 8cdcb5c | Yes, about damage while paused. And half of a swap may be over before its peer leaves | Nearly: it no longer times a swap whose send is pending while its other peer is late. With real processes those errors took 0.6 s |
| 82b90a2 | Yes. Nothing promises 60 s, and two seeds were exempt | Stricter for those two and about soundings. Looser for all others, by one member's timeouts after random losses |
| 39ac684 | No | No. Four budgets rose, one from 950 to 3,500 packets a second. That is the recorded price of the 10 s, and each is within 3% of its peak |
| 7a1bb25, 7b2524e | **No.** Their programs are correct, and now get errors after a failing exit | No. It is the price of never sending freed memory, and [a known issue](../tests/known/exit_handler_cannot_finish_request) tests what they dropped |
| 7f8cfc4 | About the needless copy, yes. **About the dials, no:** the library dialled on an exact timer, every 200 ms | No: the model got a spread that the library lacked. 668d3f0 has since spread the library's dials |
| e7ae572, 4bbb774 | The trial's transpose grew to the real 48 MB, and its fault comes 5 s later | Yes, and an early error now counts even in a run that was not staged |
| cb9e2ca, 867e8fe, 933cf9b, b5f0ef6, 2cc83de | They expected failures that were mended | Yes. Two moved to `reach.rs`, with shorter limits |

The other changes only follow new signatures or add cases. Four later ones were read by another, who wrote none of them:

| Commit | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 32a0c6f | Yes. A closed group refuses neighbourhood collectives too, whomever they wait for | Stricter about finalizing, which may no longer fail or be late. The new excuse is a little wide: it asks that a member missed the group, and not that anybody had found out |
| 63683f0 | **No.** The library fails a receive from any rank for any member that it has lost, and the oracle excuses errors on just that ground. So such a receive needs the member, and is owed its error in 10 s | No. It now catches only a hang. The lateness is [a known issue](bugs/wildcard-missed-a-miscarriage.md) with a test that is expected to fail, and the excuse must go with it |
| 54c3fb5 | No, and the commit does not say so. It shows an open bug | Its workload and assertions are the same, and it expects only the text of that false error. It is a large test, so `make test` does not run it |
| 433cf10 | There was none: no script had given an invalid argument to such a call | Yes. Only the botched call itself is excused, by a name that no other call has, and `botched_calls_fail` demands its error on every member in time. Neither looks at the error's class |

### What docs/promises.md says more weakly, again

Of the first table's sentences without a proof, those about 180 nodes and ten thousand agreements have gone. These were new at 6c52c33, and had neither a proof nor a test that is expected to fail:

| Sentence | Since then |
|---|---|
| Soundings leave out the links of a process that exchanges data with over 128 nodes, as in a transpose at full size, and links whose ends are both late | At 3d1c6d2 it still had neither |
| A deep queue can add 20 s | It is a known issue with a test, and now says 60 s |
| An error behind 20,000 others is late | It is a known issue with a test, and now says 65,536 |
| A rebuild waits for spares that another holds | It has left the limits |

## The repeat at fbc7c6b

A release build, on 7 cores of a machine whose load was between 100 and 370. No run broke a promise.

| Check | Held | Calls | Slowest error |
|---|---|---|---|
| The history check | 73 of 73 | 1.4 million | 9.0 s |
| The audit's seeds from 19100 to 19814 and from 26000 to 29023 | 176 of 176 | 0.5 million | 8.5 s |

The slowest agreement took 27.6 s, in the history check. There was no time for the audit's other seeds.

**One regression was found by reading,** and then simulated. Since 5cffa6e, the valid retry of a rejected `_from_group` call [can fail](bugs/roll-call-of-a-muster.md) if the rank that rejected it is late.
It is now a known issue, with a test that passes at the commit before. Tried in vain: one member of such a call was paused for 2 to 6.5 s while the rest finalized, in 132 simulated runs.

**42 of the 60 promises hold, as far as is known.** By the README's known issues and the limits, the same 18 are broken as before: P1, P10, P18, P22 to P26, P29, P32, P35 to P38, P42, P46, P58 and P59.
P1 is now also known to break for a Fortran library that hides its symbols. P57 counts among the 42, but is only simulated.

### A second reading of three more changes

| Commit | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| fd75eab | **No.** Those retries were valid calls, and succeeded. They are now refused on purpose, since [the guess that allowed them](bugs/retry-matched-the-rejected-call.md) could match calls out of step | About wrong matches it is stricter: `retries.rs` and the audit demand the error of exactly the barred calls, and time those of musters. It asks for fewer successes. `rejections.c` does not time its errors, and the new test of crossed calls lets every later call fail |
| c8156dc | No. It shows an open bug | Yes. The limits and the fault are the same, and f69ac2c holds the duplicate to 10 s. The simulator's oracle still excuses such a receive in a duplicate, which it no longer needs to |
| d716fc7 | It expected a failure that has gone | Stricter, with the same workload. But it passes because e1580a7 stops soundings behind a deep queue, which gives up more of P22. That has its known issue and test, as has the false alarm that real channels still give |

**Row 157 of the audit is weaker, and the list of promises is unchanged.** None of P1 to P60 speaks of a retry. But a bar lasts for good, and fails valid calls whose other members made no mistake.
Read strictly, that is against P29 and P35, which are counted as broken anyway. It is the recorded price of never matching out of step, and has no line among the known issues.

In docs/promises.md, the sentence on bars left out those that follow crossed calls or 1,024 rejections, and now names them. Two weaker sentences have no line among the known issues:
that the fifth shrink in a long outage fails, which [cannot be avoided](bugs/long-outage.md), and that a cut link of a process with no descriptor left can be found late, which has no test that is expected to fail.

## The repeat at c292fd0

A release build, on 10 cores of a machine whose load was between 60 and 210. The whole audit ran, in 27 minutes. No run got a wrong answer or lost a message.

| Check | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|
| The history check | 72 of 73 | 1.5 million | 8.4 s | 26.0 s |
| All of the audit, in 153 families | 1,425 of 1,427 | 8.3 million | 8.6 s | 14.8 s |

| Promise | Scenario | What happened |
|---|---|---|
| P23, P38 | The history's `leave` | The run never ended, and its record was lost. In 86 more runs 3 hung, all alike: [`MPI_Waitany` outlasted a peer that had finalized](bugs/waitany-outlasts-a-finalized-peer.md) |
| P30 | Seed 77 | [A rank was taken for paused](bugs/late-riser.md) 0.1 s after the whole job had resumed |
| None of the list | Seed 25005 | A transpose in a storm of resets was exact, but ended 12.2 s after the last, where `repairs_in_time` allows 10 |

**Seed 25005 is not explained.** That transpose took 20.9 s, and the three after it, with no reset, 2.7 to 6.1 s. A compiler was running on the same cores.
Slow signed connections were suspected, since they last for 20 s. But seven replays that watched for them had none, and no transpose of over 4.5 s. The run counts as failed, and the check is unchanged.

**41 of the 60 promises held at that commit, as far as is known.** These 19 were broken: P1, P10, P18, P22 to P26, P29, P30, P32, P35 to P38, P42, P46, P58 and P59.
P30 is new among them. P57 counts among the 41, but is only simulated.

### A second reading of aba9fd6

It brings back the three stuck channels that 668d3f0 had dropped, with the same workload and limit, and with 32 seeds where they had 2. **As a demand it is as strict, but as a guard it was not.**
It is expected to fail, so it ended at its first late seed, and would have passed as well if a healthy link were blamed or a stuck one never.
`they_are_then_at_most_half_a_second_late` now holds all 32 seeds to 10.5 s, and to blaming nobody else. The cases of one and two channels are unchanged.

### Two gaps of the last repeat
- **A cut link of processes with no descriptor left** is now a known issue with a test. Its error took 24.7 s, against 7.4 s with descriptors to spare.
- **The simulator's oracle excuses a late receive from any rank only after a split.** 6,000 seeds with exchanges pass, and so do the tests that use the oracle. That proves little, since the workload makes no such receive in a duplicate.
  With one added after each duplication 3,000 seeds passed, but they also did without f69ac2c's notice. So only the staged tests in `miscarriages.rs` hold that mend.

## The repeat at 86cbdc1

A release build, on 10 cores of a machine whose load was between 86 and 365. No run got a wrong answer or lost a message. All figures are measured.

| Check | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|
| The history check | 73 of 73 | 1.9 million | 8.5 s | 27.8 s |
| 856 of the audit's 1,427 seeds, from all 153 families | 854 of 856 | 5.9 million | 8.7 s | 14.5 s |

They include all 266 seeds of the 31 families about suspensions, finalizing and leaving ranks, spares, rejected `_from_group` calls and signals. Seed 77 held.
So did the history's `leave`, but it had hung in only 3 runs of 86, and that hang is still a known issue.

| Promise | Scenario | What happened |
|---|---|---|
| P58 | The endurance trial of 513 uneven nodes, at fdbb4a2 | A rank had 4,544 KiB of private memory after its shrink, where 4,096 are promised. At 6873b5f it had 4,716. The trial was not part of this repeat |
| P38, if it was not the machine | Seed 25005 | A transpose in a storm of resets took 52.6 s, and ended 32.5 s after the last. The next took 21.7 s with no reset, and the job was killed at the limit of 90 s |
| P34, as the audit reads it | Seed 15003 | Three errors of `MPI_Intercomm_create` named the right process and node, but by its rank in the job, 5, and not by its rank in the parent or the half, 1 |

**Seed 25005 has now failed in two repeats running, and its cause is not proven.** The job still made progress, and those transposes were exact. Its only error followed the kill.
One replay under load watched the kernel, and had no signed connection. Its ranks waited for a core for about 70% of the time, and its transposes took 2.5 to 6.7 s.
Some other seeds took three to four times as long as usual beside the failed run. That points to crowded cores, but does not explain a factor of ten. The run counts as failed, and the check is unchanged.

Four later replays traced the channels, and found no signed dial, no flow that made way, and no stall of 2 s. The rig has no segmentation offload, so a transpose costs its ranks about 2.7 s of processor time.
That stayed the same with one core for all eight, where a transpose took 2.5 to 3.3 s, and with a third of one, where it took 6.4 to 10 s (measured). At that rate 52 s are a twentieth of a core.
In the failed run, joining and filling the buffers took five to six times as long as in a run that passed. A bare TCP flow was about as fast signed as plain, and recovered within 2 s from a limit on its rate.
So the time follows the processor, and nothing was found in the channels. The 52 s were not staged again then, but [have been since](bugs/starved-transposes.md).

**Seed 15003,** by reading: a member that is not its group's leader has no bridge, so `early_error` in `connection.rs` uses the job's ranks, and the text does not say so. That code has not changed since c292fd0.
The run counts as failed. P34 is counted as holding, since the text is true and the culprit was not in the caller's group.

**40 of the 60 promises hold, as far as is known.** By these runs and the README's known issues, these 20 are broken: P1, P10, P18, P22 to P26, P29, P30, P32, P35 to P38, P41, P42, P46, P58 and P59.
P30 stays, since in simulation a pause of 2 s can be taken for a broken link. P41 is new, for the reason below. P57 counts among the 40, but is only simulated.
At 86cbdc1 the known issues had no line for P41, for P58's memory, or for either seed.

### A second reading of the oracle's two changes in fdbb4a2

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| [A receive from any rank, behind a black hole](bugs/wildcard-before-its-message.md) | Yes. P22 is about a link that the call needs. This fault silences nobody, and the receive needs no link until its message is sent | Yes, wherever an error is owed. The 10 s run from the later of the fault and the sending, and other faults and named sources are judged as before. It relies on floods being the only such receives, which they are |
| [A revocation from a deaf node](bugs/revoked-by-a-deaf-node.md) | **Not by the list.** P41 has no exception. The revoker's packets arrive, and the library chooses to ignore their notices after `DISTRUST`. That design is old, but `docs/recovery.md` got its exception only in this commit | **No.** It excuses waits that the old one caught. It also excuses a healthy majority's revocation that does not reach a mute node, which the new sentence does not describe. If the cut lasts for over 10 s more, a wait that began before the healing is never due for that revocation |

The new staged test makes up for part of that: on two nodes it allows 3 s, from the revocation while the node is trusted and otherwise from the healing. No test that is expected to fail holds the library to P41 as it is listed.

## The repeat at 1aac4f9

Only the emulator has changed since the last repeat, and after this one only the order of its first packets and [the halting of threads in a crash](bugs/halted-with-the-loaders-lock.md). The load was between 25 and 170.

The history check held in 72 of 73 scenarios, with 1.6 million calls. In `bridge_with_late_leader`, four ranks had the error of `MPI_Intercomm_create` after 10.6 s, which breaks P19.
That fits the known issue of a leader that computes, but was not traced. Otherwise the slowest error took 8.1 s, and the slowest agreement 27.9 s. All 22 older reproductions held.

**With P19, 39 of the 60 promises hold, as far as is known.**

At 593a3a4, the last change of the library, the history check held in all 73 scenarios. The slowest error took 8.3 s. P19 still counts as broken, since its scenario had failed again at 694a3c5.

## The repeat at cf0c79d

The build had no link-time optimization. The runs shared 5 cores with a compiler, on a machine whose load was between 20 and 4,000. No run got a wrong answer, or lost or doubled a message.
Figures are measured unless they are marked as simulated.

| Check | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|
| The history check | 71 of 73 | 1.2 million | 10.6 s | 27.8 s |
| 350 fresh seeds of the audit, beyond those of `make audit` | 348 of 350 | 2.7 million | 8.5 s | 14.5 s |
| Six new families: rows 163 to 165 of [its tables](../tests/audit/README.md) | 48 of 48 | 89,000 | 7.9 s | 0.2 s |
| 31 old scripted seeds, with the three new checks | 31 of 31 | 85,000 | 7.2 s | 9.2 s |

The audit had never waited for several requests in one call. Its new families do, but their live peers are never late for long. So about 100 short runs
lost one peer of a call while another computed. Those found the first two bugs here. None of these has been mended at that commit, and each has a test that is expected to fail.

| Promise | Found by | What happened |
|---|---|---|
| P38, P53 | A short program | [A blocking `MPI_Sendrecv` hangs](bugs/sendrecv-kept-its-error.md) if its source is lost and its send is over 128 KiB. The earlier mend had reached only `MPI_Isendrecv` |
| P19 to P21, P25, P38, P53 | A short program | [`MPI_Waitall` and `MPI_Testall` keep an error](bugs/wait-for-all-kept-an-error.md) while another request waits for a live rank |
| P29, P30, P34 | The history's `taking_turns` | Two nodes were paused in turn for under 2 s each, and a healthy rank was taken for paused. That came back in 2 of 93 more runs |
| P22, P25 | Seed 29031 | A link that drops large packets was not found while the receiver was in an exit handler |
| P19, P26 | The history's `bridge_with_late_leader` | The error took 10.6 s. That is the known issue of a leader that computes |

**`taking_turns` is not starvation.** It shows in 15 of 1,000 simulated runs on six nodes, once a waking agent may take a turn before it has read its queue, or before its other process beats.
The same seeds fail without 8d9149b. That the real runs failed for the same reason is inferred. It has since been [mended](bugs/taking-turns.md).

**Seed 531 probably was.** It is the other fresh seed that failed: a crash took 1.46 s to reach a rank, where the audit allows 1 s. That rank was finishing a transpose of 48 MB, which succeeded, and had the error 0.1 ms into its next call.

**Seed 19524 stopped the audit itself,** and the totals of its batch were lost. They are not in the table. A killed rank had collected its shrink but not the agreement that it began first, and `one_outcome` read a flag that it never had.
The check now leaves out agreements that never returned, and the kept record passes.
A second reader found that as strict. Before, an agreement that it now leaves out always stopped the audit or counted as a disagreement, whatever the library had done. One that hangs in a live rank is still caught, by `scripts_end`.
The flag of such a rank is allowed in the result but not required, which a later check could tighten.

### Three mends, attacked

| Commit | Attack | Result |
|---|---|---|
| 86cbdc1 | A listener's `MPI_Waitall` with 2 to 201 requests | **Incomplete.** [It still fails](bugs/wait-for-all-kept-an-error.md) if the first 64 are for ranks that have finalized |
| 8d9149b | One to three suspensions in a row, of processes that stop and wake apart (simulated) | **A regression.** A healthy process was blamed in 4 of 1,500 runs, and in none without the commit. In all four the job had run for only 0.1 s between two suspensions |
| 49ab66f | Six `_from_group` calls in a row, with rejecters, late members and pauses (simulated) | It held. In one of 300 runs a valid call failed for an old rejection, as it does without the commit |

**35 of the 60 promises hold, as far as is known.** With each known issue counted, these 25 are broken: P1, P10, P18 to P26, P29, P30, P32, P34 to P38, P41, P42, P46, P53, P58 and P59.
P20, P21 and P53 are new. P34 now counts too, for seed 15003 and the false alarms. P57 counts among the 35, but is only simulated.

## The repeat at 0d0051d and 7678c24

The first was a release build, and the second had no link-time optimization. The runs shared 14 cores of a machine whose load was between 20 and 550.
No run got a wrong answer, lost or doubled a message, or hung. None failed for want of a core, and none showed a regression. All figures are measured.

| Check | Commit | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|---|
| The history check | 0d0051d | 72 of 73 | 1.8 million | 10.6 s | 24.6 s |
| The history check | 7678c24 | 73 of 73 | 1.8 million | 8.2 s | 25.1 s |
| Seeds of `make audit`, from every family | 0d0051d | 452 of 452 | 4.9 million | 8.6 s | 14.5 s |
| Other seeds of it, from every family that had any left | 7678c24 | 379 of 379 | 3.7 million | 8.5 s | 9.3 s |

That is 831 of the audit's 1,475 seeds, 195 of them on the kernel's network. The other 644 were not run, for lack of time, and no family was added.
The library changed again after 7678c24, in ffa2485 and 4203b5e. These runs do not cover that.

**The one failure is `bridge_with_late_leader`** (P19, P26). In ten more runs each it failed twice at 0d0051d and twice at cf0c79d, so its pass at 7678c24 shows no mend.
All five records were traced. Four ranks waited in a second `MPI_Intercomm_create`, their own leader entered it 10.6 s after them, and they had the error within 10 ms of that.
So it is [the known issue](../tests/known/connection_waits_for_a_late_leader), and the load was not the cause.

**P53 holds again.** A short program stopped one peer of a call while the other slept, under the default handler. With `MPI_Sendrecv` and with `MPI_Testall`, the job still ran after 20 s at cf0c79d.
At 7678c24 it ended after 8 s, with the error and status 1. With `MPI_Waitall` it did so at both. Each was run once.

**36 of the 60 promises hold, as far as is known.** With each known issue at d77af7b counted, these 24 are broken: P1, P7, P10, P18 to P26, P29, P30, P32, P34 to P38, P42, P46, P58 and P59.

- P41 and P53 have left the list. For P41 that rests on its known issue having gone and on these runs, none of which was written for that mend.
- P7 has joined it: a known issue now says that a rank can succeed in a neighbourhood collective on which others disagree.
- P32 and P42 have no line among the known issues, but [the promises](../docs/promises.md) say less than the list does: a rank that is cut off ends its whole side by an abort, and the fifth shrink on a broken link fails.
- P57 counts among the 36, but is only simulated.

## The repeat at 1a47bcb

The build had no link-time optimization. All runs shared 5 cores, at times with far more work than those could do, on a machine whose load reached 380. All figures are measured.
No program that keeps MPI's rules got a wrong answer, or lost or doubled a message.

| Check | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|
| The history check | 73 of 73 | 1.8 million | 8.3 s | 25.1 s |
| Every fifth seed of `make audit`, with 15003 and 25005 | 295 of 296 | 3.1 million | 10.5 s | 11.3 s |
| Two new families: rows 166 and 167 of [its tables](../tests/audit/README.md) | 24 of 24 | 26,000 | Not timed | Under 0.1 s |

**Seed 20052 counts as failed.** A host lost power, and the first of 64 survivors had its error after 7.6 s, but the last after 10.5 s. They shared four cores with over a hundred other processes.
Replayed once on those cores alone, it took 7.3 s. That points to the cores, and does not prove it.

### Variants of the known bugs
These were throwaway programs, with real processes on emulated nodes.

| Attack | Runs | Result |
|---|---|---|
| 50 kinds of wait, with a peer that is killed, stopped, cut off or late, or that revokes, frees or finalizes | 366 | As [the design's table](../docs/design/failures.md#what-ends-each-wait) says. A flush of buffered sends succeeds though their receiver is lost |
| Overlapping teams on threads derive groups three deep, and agree, shrink or rebuild, among cuts, pauses, kills, desertions and frees | 251, with 1.3 million calls | No wrong answer, hang or split. In five a call took 10.4 to 11.1 s while the cores were overloaded, and was in time when replayed. One more failed for a mistake in the program |
| Streams that ignore errors and never revoke, across outages of 5 to 12 s | 48, with 95,000 messages | No gap, double or silent loss |
| One rank gives one of 30 collectives one of 17 wrong arguments, and goes on | 3,500 | No stale data and no hang |
| One rank makes another collective than the rest | 857 | The known issue of neighbourhood collectives. `MPI_Alltoallv` also matches `MPI_Alltoallw`, with no error |
| Members come to agreements, and messages to receives, just as the deadline passes | 12 | One verdict in all of 1,120 agreements, and no gap |
| Random nested datatypes in 16 kinds of call | 3, with 1,197 rounds | Exact |
| Spares join other teams by an intercommunicator; threads cancel and probe against each other; stalled readers of the output | About 40 | Nothing |
| Odd ways to end, unusual misuse, and tens of thousands of requests | About 170 | Seven bugs |

| Promise | Bug |
|---|---|
| P1, P18 | `quick_exit`, and `errx` in another thread, send a buffer that a handler has reused |
| P7, P37 | [An unsupported collective has no place in the order](bugs/stray-collectives.md#attacked) |
| P19, P38 | A signal handler that finalizes hangs its rank unseen |
| P19, P38 | A rank whose last thread has ended passes for one that computes |
| P29, P38 | A forked child hangs in `MPI_Finalize` |
| P7 | `MPI_Comm_create` against `MPI_Comm_create_group` gives no error in time |
| P23 | 35,000 halos take 30 s to fail |

The first gives an error since collectives are [sealed](bugs/seals.md). The second is a known issue, with a test. The other five were handed on to be mended. All of those promises were counted as broken already, so the count stayed at 36 of 60.

**The five mends, attacked.** Each passed a test that had failed before it. In 38 odd endings the others had their error within 5.2 s, 70,000 halos failed in 1.2 s, and 100,000 cancellations took 0.2 s.
On that build 30 more runs of the teams held. So did three in which another user flooded and held all 21 of the job's sockets while it lost two ranks.

**Again at 17539a8,** without those mends and four scenarios at a time: 72 of the history check's 73 held, with 1.3 million calls, and so did the 24 new seeds. The slowest error took 9.1 s.
In `thousands_of_agreements`, 12,000 at once took 32.8 s, which breaks P47. Two more runs on cores of their own took up to 24.0 s, so the time probably follows the processor. The run counts as failed, which leaves 35 of 60.

## The repeat at 74b0359

The history check held in all 73 scenarios. The whole of `make audit` held in 1,495 of its 1,499 runs, on a machine whose load was over 500. These figures are measured.

All four failures were of `status_names_the_culprit` (P60). In seeds 2057, 2137 and 2177, `shoal status` took 6.7 to 7.5 s, where 5 are allowed. In seed 2117 it missed rank 5. Both causes are [mended](bugs/status-slow-or-incomplete.md).
Each passed a replay, which does not show the cause, so they count as failed. With P14 and P60 among the broken, 34 of the 60 promises held.

## The repeat at d595809

The builds had no link-time optimization. All runs shared 5 cores of a machine whose load was between 15 and 240. All figures are measured. No run got a wrong answer, lost, doubled or reordered a message, or hung.

| Check | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|
| The history check | 73 of 73 | 1.6 million | 8.3 s | 27.0 s |
| Two seeds or more of each of the audit's 161 families, none of over 96 ranks | 351 of 352 | 3.4 million | 8.6 s | 14.5 s |
| Two new families: row 168 of [its tables](../tests/audit/README.md) | 30 of 30 | 35,000 | 7.4 s | Not noted |
| 88 other seeds, at e11c4cb | 88 of 88 | 1.5 million | 8.5 s | 14.4 s |

**Seed 25015 counts as failed,** and was not replayed. Its last transpose was exact, but ended 12.2 s after the last of 150 resets. The eleven before it took under 2 s each.
For just those seconds six other jobs with busy threads had the same cores, which fits [a starved job](bugs/starved-transposes.md) and does not prove it.

**The new families** put the buffers of all pending calls into the columns of one array, while a thread updates the columns between. A planted receive that put back what it had read from a gap was caught.
That thread was made to sleep longer afterwards, so as not to starve other runs. The 30 runs are of that version.

### Valid programs
These were throwaway programs, with real processes on emulated nodes.

| Attack | Runs | Result |
|---|---|---|
| A random model that checks itself and shrinks: halos in one array, one input for many calls, padded records, transposes level by level, meshes, forks and an output server. Kills, pauses, cuts and resets. 50 runs had floating-point traps and a profiler's timer | 80 | Exact, and every survivor's error in time |
| A freed send whose buffer is unmapped once a third rank says that it has arrived, among resets and losses | 6 | Exact |
| A user's operation or a duplication is pending while its rank blocks in one of 16 other kinds of call | 2 | No hang |
| Calls from coroutines, thread destructors and attribute callbacks. Thousands of threads, windows, communicators and tags | 17 | Exact, and nothing grew once freed |
| 14 ways in which a model crashes with a transpose pending, such as a stack overflow in OpenMP or a mapped file that is cut short | 14 | Every error within 1.5 s |
| Odd limits, masks, users and allocators' settings, 3 GB of static data, and small stacks | 16 | `MPI_Init` overflows a thread's stack of 32 KiB. With 64 KiB the model runs |
| Large thread-local arrays | About 70 | Two bugs |

| Promise | Bug |
|---|---|
| P29, P46, P59 | With 240 kB of thread-local data, [ranks died of SIGSEGV](bugs/thread-local-arrays.md) in `MPI_Finalize`, or after a crash on their node. Mended by e11c4cb |
| P29, P59 | `MPI_Init` [failed](bugs/thread-local-arrays.md) if such data was aligned to 512 KiB or more. Before that mend 128 KiB were enough. Mended by 2df3531 |

**That mend, attacked.** It held with 112 kB to 64 MB, with initialized data, in a shared library and with Fortran's `threadprivate`. So did ten runs of the model with 2 MB, eight of them with faults.

**34 of the 60 promises hold, as far as is known.** With each known issue counted, these 26 are broken: P1, P7, P10, P14, P19 to P26, P29, P30, P32, P34 to P38, P42, P46, P47 and P58 to P60.
These runs broke none that was not among them. P47 and P60 held here, but stay for their earlier failures. P57 counts among the 34, but is only simulated.

**Again at d9752ae,** with the mend of the stacks and the checks of each socket's identity: the history check held in all 73 scenarios, with 1.4 million calls. The slowest error took 8.4 s, and the slowest agreement 27.2 s. Later changes are not covered.

## The repeat at f897085

This is the library after the last fixes, in default release builds. The runs shared all 32 cores with other work, at a load of 90 to 770. All figures are measured. No run got a wrong answer, lost, doubled or reordered a message, or hung.

| Check | Held | Calls | Slowest error | Slowest agreement |
|---|---|---|---|---|
| The history check | 73 of 73 | 1.7 million | 8.0 s | 25.1 s |
| Seeds of `make audit`, from all 163 families | 1,179 of 1,183 | 8.0 million | 8.7 s | 14.5 s |

Each family had at least its first six seeds, or all that it has. 891 runs had a fault, and 201 were on the kernel's network. The other 346 of the 1,529 seeds were not run, for lack of time. Seeds 2057, 2117, 2137, 2177, 25005 and 25015, which have failed before, held.

**Seed 28002 counts as failed (P14), and is a new known issue.** One of 6 hosts lowered its MTU to 1,400. There was no error and every result was exact, but a transpose took 11.0 s, where a repair may take 10.
The ranks of the other five hosts left it after 2.5, 3.8, 6.2, 8.5 and about 11 s. Such even steps point to stuck connections that are found and replaced in turn, at about 1.2 s each, and not to the load. The connections themselves were not traced.
If that is so, more nodes take longer. To compare builds the seed was run three more times here, and three times on an earlier build. All six had stalls of 1 to 2 s, one after another, and stayed within the limit. One call took 6.4 s here, and none over 3.3 s there.
So the stalls are not new, but six runs cannot say whether they add up more often now. No mend was tried.

**Seeds 19126, 19133 and 19140 failed for the way in which the audit was started.** It ran under `nohup`, and a launcher leaves an ignored SIGHUP ignored. Of their family's six seeds, just these three send SIGHUP to the launcher alone, and the ranks missed it.
Without `nohup` each was run once, and held.

**`make ten-seconds` failed** in a separate run at this commit. Among 1,000 emulated nodes, the last error for a pause in a transpose came after 10.4 s (P20, P25). A cut in a transpose took 9.9 s, and the other five trials with real processes up to 7.5 s.

**33 of the 60 promises hold, as far as is known.** With each known issue counted, these 27 are broken:

| Promises | Broken by, among others |
|---|---|
| P1, P7, P37 | Calls with no communicator that cancel out, and disagreement on a neighbourhood collective |
| P10 | A descriptor that the program takes over, and an old `MPI_BOTTOM` that passes for data |
| P14 | Resets or a dead flow that are taken for a broken link, and seed 28002 |
| P19 to P26, P36 | The late errors |
| P29, P30, P34, P35 | The false alarms, which also name a healthy rank |
| P32 | The abort of a rank that is cut off ends its whole side |
| P38 | The hangs |
| P42, P46 | The fifth shrink is refused, as is recovery after a stray call |
| P47 | Agreements that queue |
| P48 | Among 1,000 nodes, one with [a single link left](bugs/one-link-left.md) can be left out (simulated) |
| P58 | The budgets of packets and memory |
| P59 | Hydra's faults, and Fortran libraries that hide their symbols |
| P60 | `shoal status` is slow among many descriptors, and the report can miss a late rank in a short run |

P48 has joined the last count's 26, for a known issue that the README has gained since. None has left. P57 counts among the 33, but is only simulated, and was not run here.

## Posted receives and files, at 816202d

Two paths are new: large messages of collectives are read from the socket straight into their buffers (P1 to P3, P10 to P14, P18 to P21, P29, P35, P38 to P40), and MPI-IO.
For files the promises are that a confirmed write is in the file, that a collective call fails on all ranks or none, that a file is usable after a full disk, and that a rank which was left out starts no new write.
All runs used the kernel's TCP, and shared 32 cores with other work at a load of 140 to 640.

| Check | Held | Slowest error |
|---|---|---|
| The history check, 1.45 million calls | 72 of 73 | 10.7 s |
| Large collectives: ten kinds, three modes, in place, strided, four communicators at once beside long sends, and each of 11 forced algorithms. Under resets, flipped bytes, loss, kills, pauses, cuts, revocations and exits, with buffers poisoned or unmapped on return | 49 of 49 | 7.5 s |
| Collective writes and reads under damage, kills, pauses, cuts and a full disk | 14 of 14 | 7.3 s |
| A node is paused while it writes the file, with mixed runs and aggregators | 12 of 12 | 7.2 s |
| The same, where ranks write runs of 128 bytes themselves | **10 of 12** | 7.3 s |

**A rank that was left out can overwrite synced data.** A node's four ranks were stopped in a write. The others shrank, wrote the same file again, synced and closed it. When the four woke, one run of 128 bytes changed, and every launcher's status was 0.
A rank checks its membership and then calls `pwrite`, so a pause between the two lets one stale write through. That cause was read from the code and not traced. An aggregator has the same gap, for up to a block.
No check within the process can close it. Eight earlier runs missed it: they paused at the start of the call, and did not wait to see the victim write.

**The late error is not new.** In `bridge_with_late_leader`, `MPI_Intercomm_create` failed after 10.7 s. In five more runs each, this build and 831c106 both did so once, after 10.6 s.

**A write-protected output kills the rank,** even if the program's handler of SIGSEGV would unprotect it. 831c106 does the same.

The sums had the same bits on all layouts that finished. The sweep on 13 nodes of one rank counts as missed.

## After the last fixes, at 8ffccebf

Checked by a model that wrote none of the code, on an installed copy. Most runs shared 32 cores with each other, at a load of up to 450.
**They found no wrong answer, lost data, hang or late error.** Every figure is a first result.

| Check | Held | Slowest error |
|---|---|---|
| Cases of wrong results that were open at 831c106 | 11 of 11 | |
| Cases of earlier wrong answers, hangs, false alarms and late errors | 105 of 105 | |
| Cases of sudden costs in time or memory | **3 of 4** | |
| The older reproductions | 22 of 22 | |
| The history check: 3.2 million calls, with 25.1 s for the slowest agreement | 73 of 73 | 8.4 s |
| The testbed's `exact`, with the same bits on six layouts | 8 of 8 | |
| The testbed's `faults` | 18 of 18 | 7.5 s |
| Large collectives and files under faults, as at 816202d: 162 GB checked | 51 of 51 | 7.4 s |
| A node is paused while it writes runs of 128 bytes. At 816202d, 10 of 12 held | 24 of 24 | 7.3 s |
| A node is paused, or paused and cut off, while it writes mixed runs | 6 of 6 | 7.3 s |
| Seeds 18030, 19700 and 19955 of `make audit` | 3 of 3 | 7.2 s |

**Pencil transposes still break the budget of memory (P58).** One `MPI_Alltoallv` on 64 column communicators leaves 1,153 MiB of shared memory on a node, where the budget is 256.
831c106 gives the same figure, so the cause is old code and not the load.

**The program for files had to change.** Reopening a file now fails with `MPI_ERR_FILE_IN_USE` while a rank that was left out may still write to it. In the two rows with a paused node,
the program then deletes the file and creates it again, [as the manual says](../docs/files.md). Two of the 51 runs paused a writer under the old program, which just tries again.
They held, but took 160 s each and prove little about a stale write. One more such run showed that the opens were refused. The six runs with mixed runs make up for those two.

**Not run:** `make test`, `make ten-seconds`, the audit's other seeds and the testbed's `weather`. The promises were not counted again, and the known issues stand.

### The replaced tests

| Commit | Test | As strict as before? |
|---|---|---|
| 8549c090 | The known issue's variant with a buffered send | Yes. It is mended, and four variants in the suite replace it. Two demand status 0 and two status 1 |
| 01a0c493 | Peaks of memory, traced times and stragglers | Stricter |
| 9fc66abf | `failed_finalizes` | Stricter on the status, as the promise of status 0 demands, and on guessed successes and lost sends. **One gap is new:** a cut of any length excuses an error of finalize if it lasts into that call, unless the scenario is marked harmless. A doctored record with a cut of 0.6 s, that error and status 1 passes the three checks of endings, and the old rule objects to it |
| 9fc66abf | `lacks_its_peer` | One excuse more, but narrow and needed, since such a message could only hang. The named peer must lack the communicator, and its failed call needs a cause of its own. No doctored record tests its bounds |
| 36752303 | `in_a_row` | **No.** One moment of twelve is now expected to miss the 10 s, by under 0.1 s. The real channels showed a late error that the model had hidden. It is a known issue |
| 36752303 | Tests of the simulated fabric | **Three times are looser,** since they now follow the real channels, whose limits this commit leaves alone. Delivery after a heal may take 3.6 s for 1 s, and the report of a dead receiver 0.19 s longer. A sender's own pause may count for 1 s. They now also check each payload |
| 36752303 | `miscarriages`, `mismatches` and `forgotten` | Yes. The sweeps keep their old moments and add more. `time_to_hear_from_behind` now opens its channels first, so it does not cover a revocation during a handshake |
| 27450bc0 | The testbed's `cut-link` | Yes, but for the way round a cut, which must be exact, with no call over 10 s and 300 calls in the last 3 s. It still accepts an error, so **it does not show that data goes round.** Data does not, and both runs ended in errors after 7 s. Its count of dropped packets also includes those of a full queue |

The testbed's `weather` ran just after the renaming, and not since. It held 6 of 6 on a quiet machine, and 3 of 6 on one with a load of hundreds, where links were taken for broken.

## Datagrams, detours, outages, windows and checkpoints, at b0f84921

Checked by a model that wrote none of the code, on an installed copy. The runs shared 16 and later 32 cores with other work, at a load of 400 to 4,700.
**They found no wrong answer and no lost data, but the check was cut short** to free the machine. Every figure in this table is a first result.

| Check | Held | Slowest |
|---|---|---|
| The new paths on the kernel's TCP: steps beside transposes, halos, floods, votes and one-sided calls, recovering by hand or in the resilient loop. Under kills, pauses, cut nodes, links and rails, lost relays, flips, resets, loss, and outages of up to 70 s | 62 of 63 | 7.7 s |
| Large collectives and files under faults, as at 816202d | 50 of 52 | 7.7 s at most |
| The history check: 1.3 million calls, with 24.4 s for the slowest agreement | 69 of 73 | 10.6 s |
| Cases of wrong results and outages | 19 of 20 | |
| Cases of earlier wrong answers, hangs, false alarms and late errors | **78 of 98**, and 7 not run | |
| The testbed's `exact`. The sweep on 13 nodes timed out | 1 of 2, and 6 not run | |
| The testbed's `faults` | 3 of 3, and 15 not run | |

The first row checks every word, that all ranks get the same verdicts, and that no restore goes back beyond a confirmed checkpoint.
It does not time a call that jumps out of the loop. On a build without detours, its runs with a cut link fail as they should.

### The runs that did not hold

| Run | What happened | Verdict |
|---|---|---|
| `bridge_with_late_leader` | An error after 10.6 s | **Late**, as at 831c106 |
| `tcp_only` | A node without TCP was left out | Out of date: such a node is now cut off |
| `fault_beside_late_rank` | A node without a quorum went from an agree to a shrink. The agree failed for all and set no flag, and the shrink kept everybody | Out of date: the judge compares those flags |
| `late_rank_large_packets` | The exact result came 2.6 s after the late rank entered | Out of date |
| Five of 13 nodes lose power in the loop, with no disk | The loop failed. A repeat with paused nodes gave the cause: a rank and its partner were lost | As documented. In two such repeats the job had not ended 75 s after the nodes woke, which fits their wait for `SHOAL_OUTAGE_DEADLINE` |
| Two runs with a paused writer | The program kept reopening a file that was refused | The program's fault, as at 8ffccebf |
| `size_limited_link_unseen_while_root_computes`, `cut_link_unseen_without_descriptors`, `error_late_after_two_faults` | No error | Out of date: they demand one for a link with a way round |
| `freed_group_hangs_on_broken_link` | The error comes after 8.3 s, and names the rank and not the link | Out of date |
| `agree_hangs_once_others_forgot_comm` | A quick vote avoids its path. On a revoked communicator it holds | Out of date |
| `tidal_deletes_checkpoint_before_result` | It watches for a file name that is gone. One try with the new name was not staged either | **Not settled** |
| `short_pause_kills_job`, `filtered_output_lost_with_status_0`, `signal_to_all_kills_ranks` | Timed out, and held in a second run | Probably the load |
| `transpose_on_slowed_link_false_alarm` | **A false alarm** in 2 of 3 jobs, on a link of 2 Mbit/s. 0fea710a had one in 1 of 3 at a like load | **Not settled** |
| `report_blames_innocent_rank`, `survivors_cannot_shrink_other_comm`, `forgotten_communicator_fails_a_slower_member` | Failed twice. So did 0fea710a beside the second run | **Not settled** |
| `fortran_recipe_fails_with_status_0`, `recipe_loops_on_broken_link`, `many_shrinks_fail_without_fault` | Timed out twice, while 0fea710a held beside the second run. Timed by itself, the C recipe took 4 to 5 s on both | **Not settled** |
| `each_death_leaks_shared_memory`, `many_agreements_hang_the_agent` | Timed out. Their programs were as slow on 0fea710a | **Not settled** |
| `closed_stdout_kills_rank`, `many_agreements_end_process`, `large_ledger_loses_healthy_ranks` | Not staged | **Not settled** |

### The replaced tests, from 0fea710a to 5787518c

These verdicts come from reading. The unit tests of deleted code, and the changes to the oracle of overlapping votes, were only skimmed.

| Test | As strict as before? |
|---|---|
| `in_a_row`: the only rank whose data is damaged stops | **No.** It passed, and is now expected to fail: the error takes up to 15 s. That is a regression, listed as a known issue |
| `damage`: a moving transpose | **No.** A new variant with queues of 0.1 s was dropped after it had failed. Only the one that is expected to fail is left, and its known issue speaks only of deep queues |
| `forecast`: a step that computes | **No.** This new test got another layout, block, halo and network after it had failed. The old ones gave 616 µs against 470 |
| `forecast`: a shaper's burst | Reversed, since pacing ends the slowness that it demanded |
| The agent's halves (748f364a) | **Slightly looser.** It now demands a decision that keeps everybody, but no longer that a late entry waits longer for a quorum |
| The queues of agreements (cf4f4452) | Yes. They revoke first, to stay on the agents' path, and a new test covers an open group |
| The audit's classes of errors (f4effbb2) | One excuse more, but narrow: only a vote without a quorum, on a rank that a cut has hit |
| Tests that demanded an error for a link or rail | Yes. They demand success on the same fault, and most have a twin with no way round. In `links` that twin tries only one kind of fault for each link |
| The simulator's oracles, and damage to one rank of a node | Looser, as the new promise allows: the 10 s run from when data waits. Stricter in that a link with a way round excuses nothing |
| False alarms of probes, and two faults among 200 nodes | First deleted, and then replaced in `damage`. **Smaller:** the outage of TCP has 64 nodes for 1,000, and the pause has round trips of 2 s for a queue of 4.3 s |
| Budgets of packets and memory, `miscarriages`, strided buffers, Slurm's status and mpi4py's excuses | Yes, or stricter |

## The same check completed, at a23ef888

Checked by another model that wrote none of the code, on an installed copy, at low priority beside the project's tests. The load was 50 to 400 on 32 cores.
**It found no wrong answer, lost data or hang. It found one regression, one bug that is now mended, and one needless error.** Every figure in this table is a first result.

| Check | Held | Slowest |
|---|---|---|
| Cases of wrong results and outages, on a build of a few commits earlier | 20 of 20 | |
| The three cases that had timed out beside a run of 0fea710a that held, on that build | 3 of 3 | |
| Eight more cases that had failed or were not staged, and three of sudden costs | 11 of 11 | |
| `transpose_on_slowed_link_false_alarm` | **0 of 1** | |
| The new paths on the kernel's TCP: 54 GB checked | 61 of 63 | 7.6 s |
| Large collectives and files under faults | 48 of 51, and 1 not run | |
| The history check: 2.1 million calls, with 25.1 s for the slowest agreement | 69 of 73 | 10.6 s |
| The testbed's `faults` | 17 of 18 | |
| The staging pool: 63 GiB checked. The first 19 jobs ran on the earlier build | 26 of 26 | |

In the last row, up to 200 collectives of 14 kinds ran at once on overlapping communicators, with each algorithm. They met revocations, kills, resets, and ranks that woke after being left out.
Reading the pool and the sends in place found no way to wrong data either. A paused rank keeps its lease, and the transport gives back its slots before a lease ends.
The simulator never leases, so only tests on real shared memory cover the pool. Only the checker of plans sees to it that a node's ranks claim equal staging. If they did not, they would read different memory with no error.

**At 8309ae97,** which has the last changes to the library, only a little was repeated. The pool's 7 jobs with faults held, and so did both recipes and the case of tidal's checkpoint.
The slowed link gave its false alarm in 3 of 3 jobs.

**Not run:** the testbed's `weather`, and every case that needs the machine to itself. Those include both cases of slow steps, the pencil columns and the large ledger.
Nor was `many_agreements_hang_the_agent`, nor the other cases that held at b0f84921.

### The runs that did not hold

| Run | What happened | Verdict |
|---|---|---|
| `transpose_on_slowed_link_false_alarm` | A link of 2 Mbit/s was called broken in 4 of 9 jobs in all, once with no other job of the case on its cores. At like or higher loads, 831c106 had no error in 9 jobs, and 0fea710a none in 3 | **A regression.** That lone job had reported 31 detours, and two that held had 1 and 12. The cause was not traced |
| `tidal_deletes_checkpoint_before_result` | The resilient loop failed at once if its directory was relative and new. That also made half of `recipe_loops_on_broken_link` prove nothing | **A bug,** mended in ce44a239. With a directory that exists, the case holds |
| An outage that no checked call met but a repeated agree | The program did not shrink, and `MPI_Finalize` failed. In a small repeat it blamed sends that had been received a second before the cut | **A needless error,** on the safe side |
| The testbed's `cut-link` on 5,1,7,3,4 | No error and no wrong answer, but it did not finish briskly, nor in two repeats. Even with no fault, the job fell far short of the 300 calls in 3 s, and so did 831c106 | **Not settled:** it needs a quiet machine |
| `bridge_with_late_leader` | An error after 10.6 s | **Late**, as at 831c106 |
| `even_partition`, `fault_beside_late_rank` | An agree failed on every rank for want of a quorum, and left each flag as it was | Out of date: the judge compares those flags |
| `late_rank_large_packets` | The exact result came 2.4 s after the late rank entered | Out of date |
| Five of 13 nodes are cut off in the loop, with no disk | The others failed within 8 s, for the loss of a rank and its partner. The five had not ended 80 s after the cut healed | As documented, if they end at `SHOAL_OUTAGE_DEADLINE`. That was not awaited |
| Three runs with a paused writer | The program kept reopening a file that was refused | The program's fault, as at 8ffccebf |

### The replaced tests, from 5787518c to 8309ae97

These verdicts come from reading.

| Commit | Test | As strict as before? |
|---|---|---|
| ea9b7733 | The loss of an interface | **No.** Its limit went from 5 to 10 s after it had failed. That is still the promise for an error, but no test holds this stall to 5 s |
| f2849dfd | Steps under loss | **Only on a quiet machine.** It now subtracts the sum of three ranks' waits for a core over two steps, so under load it can miss real stalls. Its change to the stranger's target is right |
| 1c959c97 | The oracle of damage in weather | Looser, but narrowly, and as the promise allows. It applies only to a process that shares its node, and the call must keep its pace meanwhile |
| 04cf625a | An agreement whose only caller died | The demand of all or none stays, and covers ten more moments. The moment at which it must succeed is 1 s later. The doctored record is stricter |
| 176126bf | `miscarriages` | One text more is accepted, only for the rank that is alone on its node. That error now says "cut off" for damage, so it is less exact |
| 0ee81dfc | Strided memory | As at 831c106. With the default cost model it failed in 5 of 8 runs under load, so **the bound is not shown for default settings** |
| 8fe384c4 | A guarded transpose keeps no copies | Yes. Both ranks must now be seen to send in place, though at any moment |
| 6bd4be35 | The oracle of finalizing | Yes. The order of events is the true order |
| 8bcde820 | Replayed handshakes | Yes. It passes over trials, and a new test replays those |
| c2cff0b8 | Bulk data is unmarked | Nearly. Marked bulk data would now be missed only in packets of under 8,900 bytes. The check of the resilient example is stricter |
| 95d2166c | `forecast`: a step that computes | The original is back, as a known issue |
| 6d17fa6f | The loss of Slurm's batch host | Yes. Only the order of its kills changed, which is now more like a loss of power |
| d594be78, 9852bdd4, 2a885a42 | Network tests and fuzzers | Yes. They were only moved, or lost the deleted probes |

One test changed after this reading, and has had no second reader. The `chatter` trial demands an error when all TCP is dropped, but its sum of 4 bytes sometimes arrived by datagram, and rightly succeeded.
It now sums 8 KiB, which needs a connection. The fault and the limit are the same.

## Old cases, dropped tests and the staging pool, at 873ffc2e

Checked by a model that wrote none of the code, on an installed copy. The runs shared 16 cores with other work, at a load of 30 to 1,000, and the large ones had a low priority.
**It found no wrong answer or lost data. Two of the restored tests show false alarms.** Every figure in this table is a first result.

| Check | Held |
|---|---|
| Cases of earlier wrong answers, hangs, false alarms and late errors | 94 of 103 |
| Cases of slow steps and sudden costs | 6 of 6 |
| `messages_to_rank_0_dial_each_time`, which was open at 831c106 too | 0 of 1 |
| The testbed's `weather` | **3 of 6** |
| The staging pool: 305,000 calls, and 37 GiB checked | 34 of 34 |

In the last row, up to 300 transposes were pending on up to 200 overlapping communicators, and each rank started and finished them in its own order.
They were of all three kinds, nonblocking, persistent and blocking, in place or not, and on intercommunicators too. Each rank chose its own datatypes, and some jobs had three threads.
A traced job showed that all 12 ranks mapped the whole pool and that pages were given back. Still only the checker of plans ensures that a node's ranks claim equal staging.

**Not run:** `large_ledger_loses_healthy_ranks`, whose 4,096 processes had no room, and `transpose_on_slowed_link_false_alarm`.

### The runs that did not hold

| Run | What happened | Verdict |
|---|---|---|
| `weather`: 200x2 with a tenth of the packets lost | A false alarm in 3 of 3 runs, at a load of 90 to 350. 831c106 had one in 2 of 2, at 155 to 860 | **Not settled:** it needs a quiet machine |
| `weather`: transposes on 128x16 | A false alarm in 2 of 2, at 250 to 780. 831c106 had one in its only run | **Not settled** |
| `weather`: a rebuild on 128x16 | Healthy nodes were taken for silent, at 350. A second run held, as did 831c106 | Probably the load |
| One more job of the pool, under `strace` | It was ended after 100 s, at a load of 450 to 870. Calls were still finishing near the end of its trace, which has no times. 26 traced repeats took 7 to 25 s | Probably the load, but **not settled** |
| `blocked_ports_found_late` | An error after 11.4 s, at 860. At 210 to 290, it and 831c106 both took 8.1 s | Probably the load |
| `transpose_cut_link_found_late` | Not staged, since it demands an error for a link with a way round. But its control did have an error, 41 s after the cut, at 1,000 | Out of date. **That error is not settled,** and its text was not kept |
| `halo_cut_link_found_late`, `size_limited_link_unseen_while_root_computes`, `cut_link_unseen_without_descriptors`, `error_late_after_two_faults`, `freed_group_hangs_on_broken_link` | Not staged: the error for a link never came | Out of date, the last four as at b0f84921 |
| `agree_hangs_once_others_forgot_comm`, `tidal_deletes_checkpoint_before_result` | Not staged. Their adapted forms hold | Out of date |

### Two false alarms

**A transpose behind short queues.** The dropped variant of `damage` fails with no damage at all. It has 40 nodes, ports of 2.4 Mbit/s and queues of 0.1 s.
A healthy link is called broken after 8.4 s, and at 0fea710a after 7.8 s (simulated). On the kernel's TCP, 2 jobs of 6 failed, and 3 of 3 at 831c106 (emulated, at a load of 180 to 870).
So the bug is old. The three jobs whose warnings were counted reported 20, 23 and 213 needless detours.

**Streams that overflow a port.** Four nodes each send 1 MiB to a fifth, through 1 Mbit/s. The table counts false alarms within 40 s (simulated).
The commits differ in their simulators too. On the kernel's TCP, with queues of 0.5 and 3 s and no pause, 6 jobs of 6 held, as they did at 831c106.

| The port's queue | No pause | At 0fea710a | One pause of 2 s, in 63 runs | At 0fea710a |
|---|---|---|--:|--:|
| 0.5 s | Fails | Holds | 25 | 4 |
| 1 s | Holds | Holds | 45 | 16 |
| 2 s | Holds | Holds | 33 | 8 |
| 3 s | Fails | Holds | 53 | 43 |
| 4.3 s | Fails | Fails | 63 | 62 |
| 4.2 s, set by the senders' windows, with no overflow | Holds | Holds | 0 | 0 |

### The dropped and loosened tests

| Test | Now |
|---|---|
| `crowds`: two faults among 200 nodes | **Both are back,** and pass. The cut link must fail nobody, and the 10 s run from the loss of its end |
| Five seconds without TCP among 1,000 nodes | **Back** in `damage` as a large test, with the old 1,500 packets a second. It passed, in 448 s |
| A short pause beside a deep queue | **Back** in `damage` with its 297 cases, and passes. Probes are gone, so streams now make the queue. The first staging let the queue overflow, which the old test did not, and failed. It is kept as a known issue. The variant in which packets overtake the queue is not back |
| `damage`: a moving transpose behind queues of 0.1 s | **Back, as a known issue** |
| The agent's halves: a late entry waits longer | The old assertion fails on the agent, since that wait has moved to the engine. It is **back** in `outages` with the same times, and passes |
| The loss of an interface | **Tightened** from 10 to 8 s: the old 5 s, and the documented 3 s for a second link. Nine runs stalled for 2.7 to 4.1 s |
| Steps under loss | Kept. The old count passes on quiet cores, with 1 to 3 stalls where 15 are allowed. With 600 steps, the new one caught 831c106 in 3 of 3 runs at a load of 400 |
| `chatter` | As strict. The test of marked packets shares it, and again needs a connection. A test in `test_losses.py` covers short sums without TCP |
| `rejections.c` | As strict. Windows are now supported, and `MPI_Comm_connect` takes their place |

### The deleted known issues

| Old test, run on 873ffc2e | Result |
|---|---|
| `socket_is_taken_over` | **It still shows** if the soft limit on files equals the hard one, and holds if it is lower. It is now listed under [what is not promised](../docs/promises.md#what-is-not-promised) |
| `starved_writer_loses_its_buffer` | It holds, since the wait grew from 1.5 to 4 s. A longer one is not promised |
| `old_bottom_passes_for_data` | It holds. The doubtful buffer is refused |
| `cut_link_without_descriptors` | Gone. The message goes round the cut within 3 s of being sent |

## Forwarding, shared rings, joining and libfabric, after 873ffc2e

Checked by a model that wrote none of the code, on installed copies of three commits: 819b7e64, c28d0961, and a later candidate that also sent transposes by `vmsplice`.
Hosts were network namespaces with the kernel's TCP. The runs shared 16 cores with other work, at a load of 40 to 340.
**It found no wrong answer or lost data.** It found one broken command, and false alarms on libfabric's `tcp` provider. Every figure is a first result.

| What the pages promise | How it was tried |
|---|---|
| Small blocking collectives are exact on the short path | Ten collectives. One argument changes at a time, and datatypes and operations are freed and made again between calls |
| A transpose is exact when its slabs are grants, or leave in bursts | Forced streaming, and steps beside a transpose on links of 1 Gbit/s |
| An alltoallv is exact on any mix of routes | Hot senders and receivers, few neighbours, and blocks at the threshold. Each rank picks its own datatype and order |
| Messages arrive once and in order, as datagrams, coalesced or with no handle | Dialogues and floods, with messages of up to 320 kB among the short ones. Receives mix wildcards and matched probes |
| A gateway that dies or pauses only costs time | 36 to 42 ranks with 48 files each. Even and odd ranks form two groups. Only odd ones are killed or paused, and no even one may get an error |
| So does a sender that shares a ring | The same two groups, with 70 or 80 ranks on a node. Two runs had both, on three nodes of 70 |
| New spares join, and no confirmed checkpoint is lost | Every founder is replaced in turn. Others join on a lost host, in an outage, beside a partition or under damage, or are lost as they join |
| A commit that a message crosses is refused, and no other | Twelve ways to send or receive, three sizes and two layouts, each with and without a crossing |
| Jobs recover under PMIx | Two kills and a pause under Open MPI's `mpirun`, on one node |
| Suspended timeouts excuse a pause, but no death, and they end | Pauses of 15 s, a kill, and a suspension of 3 s |

The first six rows met kills, pauses, resets and flipped bits, and all but the shared rings also met cuts and loss. Each rank recorded its calls and checked every word.
In three more jobs, 40 of 80 ranks stopped or died in the copy of a send to rank 0. A backtrace showed one of them holding a ring's lock. The others' flood to rank 0 was exact, and no slower than with no such fault.

| Check | Held |
|---|---|
| The programs above and the older ones, on TCP | 109 of 111 |
| The same on `ofi:tcp` | 22 of 26 |
| Forwarding on `ofi:udp;ofi_rxd` | 4 of 4 |
| Commits and crossing messages | 144 of 144 |
| Binding, by default and by option. The NUMA domains were synthetic | 12 of 12 |
| The history check | 71 of 73 |
| Earlier cases that can share the machine | 114 of 120 |
| The testbed's `faults` | 18 of 18 |
| The testbed's `exact` | 5 of 8 |

### What the new paths missed

| Run | What happened | Verdict |
|---|---|---|
| `shoal suspend-timeouts` on a job that spares can join, 2 runs | It always failed, since it waited for the vacancies to answer | **A bug,** mended in d4567342 |
| Forwarding on `ofi:tcp`, with 48 files, 4 runs | Ranks warned that they had no file left. Three jobs took healthy links for broken, and one was ended after 200 s. Plain TCP and `udp;ofi_rxd` hold with the same limit | **A known issue.** The provider's sockets are outside the budget |
| `transpose_on_slowed_link_false_alarm` | A link of 2 Mbit/s was called broken in 1 job of 3 | **A known issue, which still shows** |
| Three sweeps of `exact` | No answer in 120 s, at a load of about 150. Side by side on one of those layouts, the candidate and 873ffc2e both took 28 to 30 ms a barrier, and both timed out | The load |
| `tcp_only`, `late_rank_large_packets` and five cases that could not be staged | As in the sections above | Out of date |

### The tests that changed, up to 380035fb

| Test | As strict? |
|---|---|
| A get from a target that computes | Its limit is the same, but **it now runs alone,** a change made after it had failed. So nothing holds that millisecond on a busy machine |
| Two ranks of the tests share a core | Yes. No limit changed, and the load is higher |
| `file_limit.c` sends 2 KiB | Yes. Its messages take a connection again, as its cases need |
| Five tests of the network | Yes. They were moved whole, and now run on three transports |
| Further sizes of a sum among scattered ranks | Yes. A short allreduce no longer has the large plan that this test needs, so a reduce takes its place. The allreduce is now held to the budget |
| The launcher's ignored and refused flags, and `mpirun` in an allocation | Yes. What now works was replaced by flags that still do not, and by a test of the job |
| The simulator's judge of outages, and `stepping_resumes_in_time` | Yes. The assertions moved, and the second now checks each rank |
| The audit's repeated votes | Yes. Only the new scenarios repeat a vote |
| `fabric.c` and the cut on verbs | Yes. The clock starts later, but still before the fault |
| The simulated testbed's costs | No oracle, but they were fitted again. So the forecast's agreement with that testbed is no independent evidence |

### The repeat at 72aee824

This commit leaves `vmsplice` out. The load was 4 to 70. **There was again no wrong answer or lost data.**

| Check | Held |
|---|---|
| The testbed's `exact` | 8 of 8 |
| Cases of results and outages | 20 of 20 |
| The programs above, on TCP | 50 of 52 |
| The same on `ofi:tcp`, with 1,024 files | 12 of 12 |
| Commits and crossing messages | 144 of 144 |
| Senders that stop or die in a shared ring | 1 of 2 |

| Run | What happened | Verdict |
|---|---|---|
| Two newcomers are lost as they join, the first just after it got a rank | The job ended with status 0, but an idle newcomer was still waiting 75 s later. 1 of 16 repeats did the same | **A known issue.** From reading the code, it may take the lost node for a silent worker, and wait out `SHOAL_OUTAGE_DEADLINE`. That was not traced |
| A node joins during a suspension | It was never admitted, and left with status 16 when the job ended | **A known issue.** No vote is held without timeouts |
| Senders that stop or die in a shared ring | One job printed no result, with a limit of 40 s. Its errors were not kept. Both were exact on a quieter machine, in 12 and 14 s | **Not settled,** but probably the slow flood below |
| That job's flood alone: 31 ranks each send rank 0 3,000 messages of 480 bytes, and enter a barrier | Receiving from `MPI_ANY_SOURCE` took 20.6 s. 873ffc2e took 20.5 s, and 831c106 22.2 s. With 7 senders it took 0.4 s | **An old cliff,** now a known issue. Its cause was not traced |

## The last check, at ad3aaa1f

Checked by a model that wrote none of the code, on an installed release build. Runs that could share the 32 cores did, at a load of 100 to 300.
**It found no wrong answer or lost data, but a deadlock of valid programs with no fault.** Every figure in this table is a first result.

| Check | Held | Slowest call |
|---|---|---|
| The new paths and older programs under faults, on the kernel's TCP: 243 GB checked | 114 of 114 | 7.7 s |
| The history check: 1.8 million calls, with 24.5 s for the slowest agreement | 68 of 73 | 10.5 s |
| Earlier cases that can share the machine | 112 of 120 | |
| Their nine cases of outages, twice more | 17 of 18 | |
| The reproductions | 22 of 22 | |
| The testbed's `exact` | 8 of 8 | |
| The testbed's `faults` | 17 of 18 | |
| The testbed's `weather` | 6 of 6 | |
| Six splits, two windows and three messages to each rank, among 4,160 ranks | 1 of 1 | |

### The deadlock

In the history check's `revocations`, all eight ranks entered a sum behind a scan of 30 KB, and none returned. The revocations had no part in it.
On 2x16, an allreduce of 30 KB in turn with one of 8 bytes stopped at its third call. Random orders of collectives stopped within seconds on four of six layouts, and on none at 72aee824.

Since 6a515632, a rank's next call waits until its node has ended the last lease of staging memory. The short path did not clear the note of that lease.
So two calls later a quicker rank leased the same place, and the others waited for it to end a call that needed them. All of CI had passed on this code. The simulator never leases.

### The other runs that did not hold

"Valid" says whether a valid program on a data-centre network can meet it.

| Run | What happened | Verdict | Valid |
|---|---|---|---|
| A program's own `lockf` lock | `MPI_File_open` released it, with no error | **A regression,** mended in 71b2869a | Yes |
| Fortran without an interface, where another OpenMP thread waits for the request | The job was ended for a temporary copy that was still alive | **A regression,** mended in 71b2869a | Yes |
| A static destructor frees a window of `MPI_Win_create` while others still get from it | The gets fail. With `MPI_Win_allocate`, or a barrier before the exit, they are exact | **An error with no fault,** [as documented](../docs/windows.md#limits) | Yes |
| `bridge_with_late_leader` | An error after 10.5 s | **Late,** as at 831c106. A known issue | Yes |
| `transpose_on_slowed_link_false_alarm` | An error with no fault in 1 job of 3, despite 4fbc6a61 | **It still shows** | No: 2 Mbit/s |
| `reaped_rank_is_taken_for_paused`, 1 run of 3 | The error came after 7.2 s, and called the dead rank paused | **The wrong cause.** The victim has idle priority on a core that was full, so it probably could not run to exit | On a full core |
| `report_blames_innocent_rank` | The report blamed nobody | Probably the load | |
| `survivors_cannot_shrink_other_comm` | Not staged: a shrink ended before its second kill | Probably the load | |
| The testbed's `cut-link` on 5,1,7,3,4 | No error and no wrong answer, but it did not finish briskly | Probably the load | |
| `tcp_only`, `late_rank_large_packets` and five cases that could not be staged | As in the sections above | Out of date | |
| `even_partition`, with 48 files | Once the cut had healed, ranks had no file left for a connection, and one leg took 72 s. It was exact. Three repeats took 55 to 61 s in all, against 16 to 31 at 72aee824, and 13 to 22 with 128 files | **A regression,** probably from lowering the limit. A known issue. The judge also compares the flags of a failed agree, which is out of date | Only with so few files |

### What showed each promise

The numbers are those of [the list](../tests/audit/promise-list.md). These results are of real processes: [the soak](#the-soak) broke more.

| Promise | What showed it | Result |
|---|---|---|
| Exact results in one order (P1 to P4, P9) | Every recorded call, and `exact` on six layouts | Held |
| Mismatched calls fail (P7) | Six cases | Held |
| Messages once, whole and in order, with repair (P10 to P14, P16, P17) | Halos, mail and floods under damage, resets and 10% loss | Held |
| No wrong success after a fault (P18, P27, P28, P39) | Every run with a fault | Held |
| An error within 10 s (P19 to P26) | Kills, pauses, cuts and lost nodes | Held, but for a late leader of `MPI_Intercomm_create` |
| No fault, no error (P29, P30) | Loss, full links and short pauses | Held, but for 2 Mbit/s and windows at exit |
| A bad link costs only time, and an outage evicts nobody | Cut links and rails, and outages, under the new paths | Held |
| Failed ranks stay failed, bystanders carry on, and errors name the culprit (P31 to P35) | The history check and the cases | Held, but for the cause of one reaped rank |
| Refusal, agreement and rebuilding (P36, P37, P41 to P55) | The same | Held |
| No hang (P38) | Every run | **Broken** by the deadlock, until d538a3e0 |
| Buffers are left alone after a return (P40) | Buffers were overwritten at each return or error, and checked later | Held |
| Strangers (P56) | Four cases of other users | Held |
| Confirmed files and checkpoints | Writes were read back under kills, cuts and a full disk. Restores were held against what was confirmed | Held |
| New: transposes without a copy, direct and staged | Damage, resets, loss, kills, pauses and cuts, with steps beside them. Traces of earlier builds showed `vmsplice` on both routes | Held |
| New: swap buffers | Halos of up to 560 KB in five styles, with kills and pauses in their middle | Held |
| New: free receivers, implied acknowledgements and jumbo datagrams | Runs of small calls on links of 9,000 bytes, under loss, and with jumbo datagrams dropped | Held |
| New: a node writes its own part of a file | Bands with ragged borders and holes, whose old contents had to stay | Held |
| New: descriptors above a lowered limit | Hundreds of the program's own files, `select` and `popen`, beside faults | Held |

**Not run:** rounding modes and NaNs (P5, P6), wrong counts for one pair (P8), the budgets and speeds (P57, P58), Python, libfabric, a loss of power under a disk, and anything on more than one machine.
Nor was a write by a rank that was paused and left out.

### The tests that changed since 6e7f6b1f

These verdicts come from reading.

| Test | As strict? |
|---|---|
| `so_is_a_dead_node` (6e7f6b1f) | **No.** It was made to run alone after it had failed. The cause was mended in 061ace72, with a test of its own |
| `locked_for_a_while` | It **was not:** its lock was changed after it had failed, which hid the lost `lockf` lock. 71b2869a restored it |
| Slow detours | **Weaker than first written.** This new test's latency was cut from 200 to 100 ms after it had failed. Nothing holds 200 ms |
| `steps_with_equal_limits` | It was narrowed after it had failed, but to the datagram sockets, which are all that it had reached before. So yes |
| `taken`, `replaced`, `panic` and the strangers | Nearly. They raise their limit to reach the same descriptors, and then wait 1 ms, so nothing tests that millisecond. A new test covers equal limits |
| `scale` | Yes. It only stopped making its two limits equal |
| A handler that frees a window at exit | **Reversed.** It demanded that gets succeed, and now demands their error. It is stricter about reused memory |
| Deleting by a left-out rank, and a lock on the whole file | Yes. The first now demands that the survivors' file stays. The second demands a refusal where it demanded success |
| `stepping_resumes_in_time`, in `ten_seconds.rs` and then in `budget.rs` | Stricter. Its times, fault and limits are the same, each rank is checked, and each is now weighed |
| Strided memory | Stricter: it has the default cost model again |
| The trials of a bad link among many nodes | Stricter: they use every link |
| A blocked sender's wake-up, old payload in a ring, floods, lossy links and `RankMap` | Yes, or stricter |
| The chosen leaders, an adapter's costs, the room in a late wait and the count of frames | Yes. They demand the new values as exactly. The test of `Lateness` went with its code |
| Packages under glibc 2.28 | Nearly. It runs a copy of the launcher with another interpreter |
| `tests/rdma/memory.sh` | Smaller: 48 peers for 256. It asserts nothing |

### The repeat at d538a3e0

This is the final library, with the deadlock mended. The load was up to 300. **Real processes showed no wrong answer, lost data or deadlock.**

| Check | Held |
|---|---|
| Random orders of blocking, nonblocking, persistent and vector collectives, on six layouts | 24 of 24 |
| The new paths and older programs under faults, now with a paused writer: 68 GB checked | 34 of 35 |
| The history check: 3.0 million calls, with 25.1 s for the slowest agreement | 67 of 73 |
| Earlier cases that can share the machine. The other five are out of date | 114 of 119 |
| Their nine cases of outages, twice more | 18 of 18 |
| Cases that need the machine to themselves | 10 of 10 |
| The reproductions | 22 of 22 |
| The testbed's `exact` and `weather`, and a sweep on 6x4 | 8 of 8, 6 of 6, and 1 of 1 |
| The testbed's `faults` | 17 of 18 |

The two mended regressions of locks and Fortran held just before, at 65d64e77: 1 of 1, and 30 of 30 with three bindings and five sets of flags. So did 8 of 8 late writes by a lone rank.
At ad3aaa1f, 9 of the 12 cases that need the machine held. `blocked_ports_found_late` took 10.3 s beside other runs, and now took 7.7 s without them.
The other two demand an error for a link with a way round. They were **not repeated,** and nor were the slowed link and the 4,160 ranks.

| Run | What happened | Verdict |
|---|---|---|
| `even_partition`, with 48 files | Ranks again had no file left. A healthy link was called broken, and the job was still making calls when it was ended | **The regression above, with a false alarm** |
| `bridge_with_late_leader` | An error after 10.7 s | **Late** |
| `bridged_partition`, with 48 files | The judge counts 10.2 s. The error came 6.7 s after the last way round was cut | **Not settled:** the call had not finished by a detour before that |
| `fault_beside_late_rank`, `late_rank_large_packets`, `tcp_only` | The first two had exact results by a way round, and in the last a node without TCP was left out | Out of date |
| A frozen writer | The program kept reopening a file that was refused | The program's fault, as at 8ffccebf |
| The testbed's `cut-link` on 5,1,7,3,4 | Again it did not finish briskly beside other runs. By itself it held | Probably the load |

### The soak

`make soak SOAK='--mixed --first 610000000 --seeds 300000'`, at d0901e4a: **299,992 seeds passed and 8 failed.** It ran at idle priority in pieces, and its failures were read only at the end, too late for a fix.
All eight fail on the final code too. All but 5500610077168 also fail on a build from an hour before d0901e4a. **None was traced to its cause,** so an oracle may be at fault in some.
`make soak SOAK='--replay SEED'` shows each.

| Seed | What happened | Promise | Can a valid program on a data-centre network meet it? |
|---|---|---|---|
| 5500610113761 | A node's first rank was paused for 2 s as the last frame of an agree reached it. The others finished the call, but it had not after 600 s | **A hang** (P30, P38, P47) | **Yes.** There was no loss, and no fault but two short pauses |
| 5500610259886 | A rank was paused for 26 s in an agree. The others got its result, failed in finalizing, and left. On waking it got other flags, with a failure reported | Two verdicts (P44) | Yes, in a job that has failed |
| 9000610113390, 9000610227791 | After an outage, a rebuild left out a healthy rank | An outage evicts nobody | Perhaps: a tenth of the datagrams were lost too |
| 5500610077168 | Two links of one of four nodes were bad, and an agree left out a rank of that node. This one is new | P48 | Perhaps: a tenth of the datagrams were lost too |
| 5500610279070 | The same, after five faults of links and frames among four nodes | P48 | Hardly |
| 5500610122565 | An error took 14.5 s. One of two nodes was paused for 6.6 s, and their link dropped large packets | P24 | Only with both faults |
| 5000610217258 | Finalizing took 16 s after mismatched calls | P52 | No |

In the hang, the quick vote had fallen back on the agents. The proposer repeats its `Prepare` to two nodes for ever, and each answers that all its members have entered but the first.
We have not found why those two never count.
