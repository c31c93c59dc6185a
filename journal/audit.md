# The audit

[tests/audit](../tests/audit) was written from the promises and the documents, without reading the library. All numbers
are measured, with real processes on emulated clusters, on one 32-core machine that was very busy: its load average
was between 400 and 1,300, and about 130 at the end of the last row's run.

| Commit | Runs with faults | 64 ranks a node | Inside a 48 MiB transpose | Calls | Slowest error | Slowest crash report | Failed runs | Took |
|---|---|---|---|---|---|---|---|---|
| c766b3a | 320 | 16 | 14 | 1,826,502 | 6.91 s | 0.12 s | 4 hangs | 400 s |
| a287afe | 320 | 16 | 13 | 2,132,895 | 6.90 s | 0.46 s | 3 hangs | 288 s |
| 4c929d9 | 320 | 16 | 14 | 812,994 | 6.91 s | 0.16 s | 1, the checker's mistake | 269 s |
| 5fdbf39 | 320 | 16 | 14 | 3,520,239 | 6.87 s | 0.12 s | none | about 290 s |

The last row is the repeat after the last fixes, run once, by a second auditor who had not read the library
either. Holding the list of promises against the documents again added eleven rows: three that existing checks cover,
and eight that `make audit` does not check.

The short version, 14 runs and the checker's own tests, took 49 s on two cores.

## What it found

**One hang, which needed no fault** (seeds 9, 63, 90, 149). Seven ranks on seven nodes stayed for ever in a broadcast
of 8,000 bytes from rank 6. The first guess, a lost wake-up, was wrong: it came at the same call on each replay. Yet
the same calls in a small program passed. The difference was that the workload's odd ranks round upward, to check that
sums ignore the mode. With that line, one broadcast hung. 5c18adb gives the cause: algorithms were costed in floating
point, and ranks broke a tie differently. The same seeds pass since.

## Where the audit was wrong

- Seed 305: a healthy rank was named for freeing a side group without taking part, and `culprit_named` objected. The
  error was true: the workload frees that group if a fault comes before its first step ends. The free is now on the
  record, and only a rank that did it may be named. That also removed an exemption from `no_false_alarm`.
- A seed given twice ran twice in one directory, and each run took the other's processes for leftovers.
- In the first trial the checker could not parse `rank 1 (process 11)`, and spares made a call that the others did not.

A second opinion on seed 305, by somebody who did not make the change: the checker was wrong, and the new one is
stricter, since such a side group used to be exempt. It still let an error name a rank that was hit, or that freed the group,
only later, and allowed a free the launcher's half second of lag. Neither passes now.

## Ranks in sessions of their own

Such ranks sleep differently when they share cores, and no scenario makes them. So at 5fdbf39 the same workload and
checks ran 16 more times, beside the audit: 2x16 and 3x12, each job on 4 cores, each rank under `setsid -w`. A throwaway
script confirmed the sessions, and sent kills, pauses and resumptions to the recorded pids. It drew them from the
families crash, crashes, freeze, short_pause, suspension, while_computing and during_recovery. Every pause ended,
at the latest after 11.5 s, and there were no cuts.

Of 86,360 calls, 1,190 returned errors. The slowest error took 6.79 s, and the slowest crash report 0.024 s. Eleven runs
passed every check. In the five whose script killed ranks, `job_ends` objected to the job's status (137, and once 9
from `setsid`), and nothing else objected. That status is right: the launcher had not ordered those kills. Every
survivor finished, and nothing was left behind.

## Second opinions

By the second auditor, who wrote none of these changes.

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| 2708d5b, the replay | It relied on whom start-up connects | Yes. It still needs 500 right steps over the tapped connection, 300 replays and no answer. One run made 4,982. The victim is no longer first on its node |
| 2708d5b, the second job | Yes: at 5fdbf39 the old one diverts no call, and fails its own guard | Yes. The assertion is the same, and 20 to 23 calls were diverted. Though only one rank revokes, the news is still diverted: 21 datagrams of 28 bytes, 11 in the old test, and none without the revocation |
| 8ec0002, `culprit_named` | Yes: since 934d351 it passed over an error that preceded every fault | Yes, as strict as both earlier versions. On a doctored record, a wrong name before every fault is caught by f7cae42 and not 934d351, the name of a later victim by 934d351 and not f7cae42, and both by this one |

Nothing in the second job's test asserts that a datagram was diverted, nor did it before.

## Choices

- Ranks record, and a separate program judges, so a killed rank's entries count and the judge can be tested.
- Moved data is an arithmetic progression and the digest an exact weighted sum, so plain Python gets the reference for
  48 MiB in closed form. Operands repeat every 13 elements, so a shift by a multiple of 13 within a reduction would
  not show.
- Half of the runs never revoke, since a revocation would hide a member that the library had failed to tell.

## After one more fix

A third auditor, who had not read the library, ran `make audit` once at f6403df, with no check changed. All 320 runs
had a fault, 16 had 64 ranks a node, and 13 had the fault inside a 48 MiB transpose. Of 3,929,317 calls, 16,634 returned
errors. The slowest error took 6.86 s of the 10 allowed (seed 172), and the slowest crash report 0.181 s of the 1 allowed
(seed 58). No run had a violation. It took 275 s.

## The wide repertoire

A fourth auditor, who had not read the library, drew up the promises again once it had the calls of real models, and added
seeds 320 to 519. Seeds 0 to 319 give the same commands as before (compared), and 0 to 59 were run again and pass. Measured on
the same machine, with a load average of about 75, and a library built without link-time optimisation:

| Commit | Seeds | Calls | Errors | Slowest error | Slowest crash report | Failed runs | Took |
|---|---|---|---|---|---|---|---|
| 2a0c9f8 | 320 to 519 | 611,502 | 11,114 | 7.14 s | 0.198 s | 1 (seed 497) | 140 s, in three pieces |
| fbc9f7a | 250 more, of kills, restarts, damage and long messages | 215,409 | 10,511 | 6.77 s | 0.251 s | none | about 60 s |

**One broken link can take far more than 10 s** (seed 497, a race: it had passed once; cured on up to 32 nodes). Two ranks waited 11.48 s in an
allreduce, until the link was healed. Their node-mates had entered 6.6 s late, held up by the same link in another group.
One allreduce of 4 bytes shows it every time. On 4x2 with link 1-2 cut, if ranks 3 and 5 compute for 6 s more, ranks 2 and 4
wait 12.64 s. On 8x3, with four ranks late by 15 s, two waited 21.57 s. With nobody late it is 6.67 s. The old seeds missed
it, since `while_computing` cuts whole nodes and `broken_link` has nobody computing.

Faults seldom strike a derived group, since each lives for a few calls. In 140 runs, errors came in 33 groups of threads,
6 grids, 6 rows, 5 graphs, 5 intercommunicators and 4 subsets, and once each in `MPI_Cart_sub` and `MPI_Intercomm_create`.

### Where the new audit was wrong

These were corrected before the new seeds were first published.

- Seeds 327 and 367: a restarted machine was not refused, but waited for its deadline. The job had ended 4 s after the
  loss, and a refusal takes 5. The promise is for a job that still runs, so the job now outlasts the 10 s allowed.
- Seeds 344 and 404: a machine whose ranks had all been killed exited with 137, and the check wanted 0. The documents say
  "with their status", so the check now wants exactly 137 there.
- A pair's wrong count was blamed on "rank 3 on node node1 and the others there", and the culprit was rank 4. For these the
  documents promise nodes and no rank. The check wants the receiver's node from all, and both nodes from the receiver.
- Seeds 1070 and 1221: a neighbourhood collective succeeded where a distant rank had made a barrier. That rank had got an
  error, and the workload had skipped its remaining calls. It now makes them all, and the check is unchanged.

A second opinion, by somebody who wrote none of them, from the documents and the checks as they now stand. All four hold.

| Correction | Was the audit wrong? | Is it as strict? |
|---|---|---|
| The restarted machine | Yes: the promise says "while its job runs" | Yes. The 10 s stand, and a doctored wait of 30 s is caught |
| Status 137 | Yes: that machine has no rank that ended well | Yes. One status is allowed, and a doctored 0 is caught |
| A pair's count | Yes: nodes are promised, and no rank | Yes. Only that fault is excused the rank, the receiver must name both nodes, and a wrong node is caught. The text can still send a reader to the wrong rank |
| The skipped calls | Yes: the workload itself made calls that differed | Yes. No check changed, and more calls follow an error |

Of 72 further seeds with silent faults, seed 653 failed `culprit_named`: `MPI_Intercomm_create` named the right
process and node, with its rank in the local communicator, and the checker expects its rank in the parent.
Two more of its errors name a healthy rank for freeing that communicator, and the checker looks only at the parent's faults.

The auditor left that to a second reader, who agrees that the check was wrong. The call is collective over the local communicator.
Process 5 was paused, and is rank 2 there. Process 1 got an error from the vote before the call, and freed its half 0.3 s before it was
named. Such an error may now name a member of either half that a fault or a free had already hit, if rank, process and node all
fit, where the parent needs only rank and node. The seed's record passes, without a new run. Doctored errors with the wrong
rank, process or node, an innocent member or a later free are each caught. It is read again below.

## The last repeat

A fifth auditor, who had not read the library, ran `make audit` once at fb520c6, beside `make test`, with no check changed.
All 520 runs had a fault. Of 4,430,966 calls, 28,758 returned errors. The slowest error took 6.87 s (seed 391), and the
slowest crash report 0.177 s. **One run violated a promise**, and was not run again. The list of promises gained rows 68 to 76,
none of them checked by the audit.

**An error gave the wrong cause and culprit** (seed 501, `culprit_named`, [mended](failure-detection.md#groups-that-only-some-members-get)). On 8x3, a frame of node 0 was damaged inside
`MPI_Intercomm_create`. The first half was told at once, and rightly, that the connection between ranks 0 and 3 had lost data.
The second half waited 3.1 s, and was told that rank 3 (for two of them, rank 0) had "finalized or freed the group without taking part".
Neither had: they had got the error, and no communicator to free. They freed their own half only later, rank 3 after the errors
that name it. Probably the failed call drops the unfinished intercommunicator, and the other half takes that for a free.
The check is right. No result was wrong, and all 24 ranks recovered and finished.

**Seed 653's check.** The old one was wrong: the call is collective over the local communicator, so a rank in that is a
right name. The new one is as strict. It admits more only for this call, and only a member already hit, by rank, process and
node. Of 14 made-up errors it passed the 3 true ones and caught the 11 false, and it caught seed 501. Seed 653's own record was not at hand.

**Failing for a link that the call does not need.** On 4x1 with a tree forced and link 1-2 cut, an allreduce succeeded with
nobody late, and with rank 3 late by 3 s. With rank 3 late by 12 s it failed after 7.2 s, naming ranks 1 and 2. A group without
rank 1 waited the 12 s and succeeded. That keeps the four promises: the fault is real and among the members, and the late
rank is not blamed. But it narrows "groups that have no failed member carry on", which now holds only if all links among
them work too. And the text calls a healthy node "paused or cut off". The neighbouring limit is a true shortfall: beyond 32 nodes,
with late ranks, a link that the call does need can still take more than 10 s.

**Bad questions.** A job on 3x2 got 25,518 datagrams on its ranks' UDP ports: random ones of up to 65,507 bytes, forged seals, and
real questions of `shoal status` cut at every length, lengthened, or with each bit flipped. None was answered, all 12,333 steps were
right, and open files stayed the same and memory within 64 KiB. Twelve whole questions, replayed, got twelve answers, at the address
that they name. Two earlier tries listened at the wrong port. They too left the job unharmed.

## Teams

A sixth auditor, who had not read the library, drew up the promises again. The audit now checks 74 of 89. The gap was that
derived groups lived for a few calls and never recovered. So seeds 2000 to 2199 keep groups on some of the nodes for the whole
run. They start at 2000 so that every seed named above still means the same. Seeds below 2000 give the same scenarios
(compared), and are held to the same checks. Measured at 82afd06, without link-time optimisation, at a load average of 170 to 400:

| Runs | With an injected fault | Calls | Errors | Slowest error | Slowest crash report | Failed runs |
|---|---|---|---|---|---|---|
| 200 | 173 | 4,096,871 | 15,698 | 7.28 s | 1.49 s (seed 2116), then 0.60 s | 7 |

No result was wrong, no message was lost, and nothing hung. The seven were not run again, and no check was changed for them.

- **One broken link evicted a healthy node** (seeds 2052, 2074, 2174, 2194; [cured](#the-whole-range)). An agreement across a cut link that touches rank 0's
  node leaves out the other node, though all the rest hear it. A loop of `MPIX_Comm_agree` showed it in 8 of 8 runs, after 5 or 10 s,
  and in none of 4 with a link between two other nodes. The older seeds excuse both ends of a link.
- **A failed rank got a window's lock** (seed 2041; cured). In a small program, a rank that had been told it was left out locked,
  stored and unlocked. The survivors then locked, and read what it had stored.
- **Roots that differ across an intercommunicator** (seed 2182; cured) gave an error that names an innocent rank, and neither call.
  On 2x2, in 13 of 20 ways to disagree on a root or a count, one side succeeded while the other got the error.
- **A crash took 1.49 s to reach one rank** (seed 2116, on 34x2). One of its threads had begun to receive 160 KB from a live rank
  0.69 s before the kill, and needed 2.18 s. No other receive of that run took over 0.48 s, and none of seven runs without the
  fault over 0.93 s. The cause is unknown, and may be the machine's load.

### Hostile programs

Seventeen programs without faults tried the corners of the newer calls on four layouts: uneven intercommunicators, every in-place
form, users' operations on types with negative extents, progress from inside fifteen other calls, cancelling beyond a receiver's
bound, handles freed while in use, and six threads that shrink at once. And 3,986 random nested datatypes were held against
type maps made without the library. None gave a wrong answer or a hang. A few more programs had faults:

- **Two sub-communicators that were rebuilt at once got the same spare** (cured), in 4 of 4 runs, also with a second one idle. The loser's
  first collective failed after 3.2 s, and said that the spare had finalized. A second apart, both were right. No seed covers this.
- A nonblocking wildcard receive ends with `MPIX_ERR_PROC_FAILED`, where ULFM leaves it pending. That is now documented.
- On an intercommunicator rebuild is refused, and shrink fails without a remote group, as documented.

### Where the new audit was wrong

Seed 2098 stopped the audit itself: its job had ended, after 3 s, before the strangers had found its ports. The job now goes on until
they have finished, and for at least as long as before. Seeds 2080 to 2099 were run again, since that lost their totals, and none
had failed a check. Checked by somebody else: it is as strict. The file is a further condition for stopping, beside the 3 s, no check
reads it, and a job that dies early still fails. Only the new version was committed, so the old was judged by this account.

Seed 2026 once failed `messages_in_order`, and the check was wrong. Process 1 had posted five letters, and its seed had it cancel
0, 2 and 3 in turn. It was killed 149 ms later with no outcome recorded. Process 8, which began to receive 34 ms after the posting, got
1, 2 and 3, exact and in order. That is what a successful cancellation of letter 0 gives, but the check knew only of recorded ones.
Now, if a sender's record in a group ends between its fifth letter and its next receive, one letter may be missing: one that the
seed picks, after the last recorded cancellation. A second cannot be, since each success is recorded before the next attempt.
The workload does not record the start of a cancellation, so the loss of just that letter cannot be told from it. The workload
is unchanged and the seed was not run again: the kept record passes. Of all 3,906 sequences of up to five of those letters, a test
holds that only those pass which the sender could have caused.

## The whole range

A seventh auditor, who had not read the library, ran all 720 seeds once at c52df8a, with no check changed. It took 12.5 minutes,
beside other work and a build, at a load average of 15 to 60. The list now has 100 promises, of which the audit checks 77.

| Runs | With a fault | Calls | Errors | Slowest error | Slowest crash report | Failed runs |
|---|---|---|---|---|---|---|
| 720 | 693 | 15,939,328 | 44,465 | 7.45 s (seed 2014) | 0.30 s in the world, 1.07 s in a team | 2, not run again |

No result was wrong, nothing hung, and no error took 10 s.

**An agreement is slow to get over the death of its first rank** (seed 2000, `crashes_reach_teams`; [mended](#after-the-last-fixes)). A team's first node
was killed during an agreement. All eight survivors stayed in it for 1.01 s, and so heard of the crash after 1.07 s, where the audit
allows 1. The check is right, and it was not the load: other teams went on meanwhile. A loop of `MPIX_Comm_agree` on 3x4 shows it:

| Killed | Runs | The longest agreement |
|---|---|---|
| Node 1 | 8 | 0.20 to 0.22 s |
| Node 0 | 24 | 0.51 to 1.06 s, and over 1 s in 9 |
| Rank 0 alone | 8 | 0.32 to 0.96 s, and once 3.88 s |

**A revocation ended the wait for a cancellation** (seed 2005, `messages_in_order`). The sender cancelled letter 0, its `MPI_Wait` gave
`MPIX_ERR_REVOKED`, and the receiver got letter 1. On two nodes 200 ms apart, with a revocation before the cancellation's answer,
that happened in 3 of 3 runs. Without the `MPI_Cancel` the receiver got an error, and no gap, in 3 of 3. So the letter went because its
sender asked, and the check was wrong to count it lost. The documents were silent, and now say that such a sender does not learn the
outcome. Now the first letter that was being cancelled, and whose wait failed, may be missing. The kept record passes, and fails
if that wait is doctored to succeed.

**The change for seed 2026 was right, but not as strict as it could be.** It excused the right letters, but ignored time. With that
seed's record doctored so that letter 1 arrives before the fifth is posted, and so before any cancelling, it still passed. Now a
letter is in doubt only if nothing overtook it before the fifth was posted, or before the last recorded cancellation. The true record
passes, and the doctored one fails. A *recorded* cancellation is still believed whenever it came.

These two changes to the check came after the run, and are read again [below](#after-the-last-fixes).

**Earlier findings.** Seeds 497, 501, 2026, 2041, 2052, 2074, 2116, 2174, 2182 and 2194 all passed. The cause of 2116 is still unknown.
Each of the four small programs ran four times, and each time was right:

| Finding | Now |
|---|---|
| A broken link evicted a node | Over 300 agreements succeed, before and across the cut |
| A failed rank got a lock | It gets an error, and the survivors read the old value |
| Roots that differ across an intercommunicator | No rank succeeds, in any of the 20 ways |
| Two rebuilds got one spare | Each gets its own |

## After the last fixes

An eighth auditor, who had not read the library, ran all 720 seeds once at ecd425c, with no check changed. It took 12 minutes,
beside `make test`, at a load average of 20 to 110. The list gained rows 101 to 104, none of them checked by the audit.

| Runs | With a fault | Calls | Errors | Slowest error | Slowest crash report | Failed runs |
|---|---|---|---|---|---|---|
| 720 | 693 | 15,370,310 | 44,264 | 7.41 s (seed 2014) | 0.153 s in the world, under 1 s in teams | none |

**Seed 2000's slow agreement is cured** by [the fix](agreement.md#a-coordinator-that-crashes), as far as these runs can show. The seed
passed, but it is a race, so the same loop ran again on 3x4, beside the audit:

| Killed | Runs | The longest agreement | Before |
|---|---|---|---|
| Node 1 | 8 | 0.20 to 0.22 s | 0.20 to 0.22 s |
| Node 0 | 24 | 0.15 to 0.40 s | 0.51 to 1.06 s |
| Rank 0 alone | 24 | 0.02 to 0.23 s | up to 3.88 s |

**A second opinion on `messages_in_order`**, from the kept records of seeds 2005 and 2026.

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| c2eed17 | Yes, too lax: it excused a letter that was overtaken before any cancelling | Stricter. It only removes excuses |
| 5186762 | Yes. The missing letter is the first that its sender cancelled, that wait failed before the next letter was received, and neither rank was on a damaged node | Yes, but for that one letter, whose fate the record cannot show |

Both true records pass. Each was doctored in seven ways that must fail, and did: a wait that succeeded, a letter overtaken early, a
flipped bit, a second loss, the loss of a letter that was not cancelled, a duplicate and a swap. So did seed 2005's, with a later
letter lost instead, or the error moved to `MPI_Isend`. Yet the check is **not as strict as it could be**, and was left so:

- A *recorded* cancellation is believed even if the next letter arrived before the cancelling began. That is older than both changes.
- A wait that fails with any class excuses its letter, where the documents excuse only a failure or a revocation. Doctored to
  class 15, seed 2005 passes every check.

The sentence that 5186762 added to [the promises](../docs/promises.md#2-messages) agrees with them: a message that its sender takes back
is no gap, and the sender gets an error, never a false answer. It leaves unsaid that the receiver may then get later messages without that one.

## The tests that changed with the new failure handling

A reader who wrote none of it compared every fault test, oracle and limit at 1045871 with its successor. A test could be replaced
only if it expected an error where a repair is now promised, took a refused connection for a death, or tested a mechanism that is gone.
No old seed's schedule or workload changed.

| Test or oracle | What changed | Verdict |
|---|---|---|
| Oracles: resets, one damaged frame | They excuse no error, and restart no clock | Stricter |
| Oracles: 30 s for votes; the budget | New | Stricter |
| Oracles: 60 s for a success | Only in weather, which no old seed has | As strict |
| Oracles: a revoker's node stops that instant | Excused the revocation for ever | **Tightened:** only until it wakes |
| Oracles: a rank is failed just before it hears so | Excused by any way of leaving | **Tightened:** only by its own "no majority" within 200 µs |
| Oracles: lost in the middle of a rebuild | Excused by any later fault | **Tightened:** only by one before the new group began |
| Oracles: deaths that nobody can confirm | Any pause of a whole node, or lasting damage, excused "no majority" | **Tightened:** only a death while the rest of its node is stopped |
| An agreement's flags; results worked out once | Rewritten for large groups | The same for old seeds |
| `crowds`, `multitudes` | Count a node's packets, not a rank's. 512 a second became 200 | Stricter |
| `faults`: hails | Hails are gone. Allowed 1 to 22 packets a second | **Tightened:** 20 to 22 |
| `links`: a long pause | Lost `datagrams_go_first`, since ranks read no datagrams | As strict |
| `miscarriages` | One damaged frame may cause no error, and lasting damage is held to the old checks | Stricter |
| Planted bugs | `accusation-evicts` became `silence-is-death`. `no-checksum` is gone, and the deframer's test flips every bit | As strict |
| Transport: three tests of finding a death | Knocks and refusals prove none now. A refusal must be a broken link after `LINK_TIMEOUT` | Allowed |
| Transport: resets, damage | Must be repaired | Stricter |
| Transport: a dead process's last frames | Waits for the welcome first, or the frames would not all have been written | As strict |
| Transport: a death behind a cut | Had gained a wait | **Tightened:** removed |
| Transport: the smallest table | Counted retirements over all members | **Tightened:** for each, as before |
| Transport: datagrams cut, forged and at full size | Moved to `letter_tests.rs` | As strict |
| Transport: a hello without the proof | There is no proof now. The new test replays a hello that had arrived | **Weaker.** See below |
| A large shuffled group reaches its spare | Was removed with no successor | **Restored** in `extremes.rs`, for 601 ranks. It does not reorder the parts |
| `strangers.c`, `visits.py` | UDP is aimed at the agent's port. A reset may cause no error | Stricter |
| `--ports` | One more, for the agent | As strict |
| The abort under Slurm (d119728) | The library changed, and the test did not | As strict |
| The audit's damage | Five frames in a row excused an error | **Tightened:** they do not. 14 such seeds pass |
| The fleet's judge | Lost machines count against a majority; shrinks have 30 s | Stricter |

A hello that was recorded but never arrived does let a stranger in. Only somebody on the network path can have one, which the promises
leave out, so it is [a stated limit](../docs/known-issues.md).

### What hostile tests then found

The seeded workload shrinks only its whole group, so it could find none of the first three. All are simulated, and in `crates/sim/tests/sim/failures/many_communicators.rs`.

| Case | Before | The change |
|---|---|---|
| A minority evicts the majority's first rank through a team | After the heal it shrank the same group again, or hung | A node of the other side abstains |
| A rank shrinks a pair whose other half is evicted | It withdrew from the whole job | It gets an error, and stays |
| Random teams across a partition | The first mends left hangs, and shrinks of 50 s, in at least 7 seeds of 60,000 | Abstaining is an answer, not a silence. All 60,000 pass |
| A barrier beside 2,048 idle receives | An error after 16.7 s | Collectives have every other place in a packet |
| A receive from a finalized rank, on 512 nodes | 12.5 s | Heartbeats say who is finalizing |
| A barrier that a rank has freed and forgotten, on 512 nodes | 12.7 s | Its reply goes as promptly as the question |
| 4,200 revocations at once | 30.1 s | A notice that has been passed on makes way |
| 170 agreements among 128 nodes | One proposer, so 32 s at its rate (calculated, not run) | Each communicator has its own |

The last means that a fault aimed at rank 0's node now hits the proposer for certain only in the first world.

### The changes that came after that

Read by an auditor who wrote none of them.

| Change | Verdict |
|---|---|
| 0aab7e1: three threads a rank | As strict. The third is documented. The count must now be exact, and holds after the strangers too |
| 902f644: an error in weather is due only from its first cause | The old oracle was wrong: a revocation that comes after 20 s cannot fail a call sooner. With no cause the old clock runs |
| 902f644: 10 s with nothing in transit | Stricter |
| 902f644: no bound of 60 s if a seed forces an algorithm or tiny slabs | Weaker than it had to be. **Tightened:** only seeds 1,055 and 1,522 are exempt. They take 61 and 65 s, and no promise gives 60. The first 4,000 seeds pass |
| 902f644: the model counts no handshake as progress | Right: a new test holds the real channel to the same. No oracle changed for it |
| 22067fc: 30 s for each shrink across a partition | Weaker twice. The whole run got 200 s and not 65, and an entry behind the cut restarted the clock. **Tightened:** 65 s, and such an entry counts only after the heal. 60,000 seeds passed, before the mends below |
| 4698b44, 7577fd8, f586577, 49cf8ba, 67739dc | They add tests. The watched node of `make budget` is not judged, and the README says so |
| 139ca21, 6b34d62, 0f648be | Stricter, as the first table says |
| e575967 | The same planted bug, in the code as it is now |
| bee26bf | No test changed. The library now keeps the budget by probing less, so an idle link that is broken is found later: 31 s among 1,000 nodes, and not 12.5 |

## Attacks on the new failure handling

The same auditor read the agent, and then aimed 22 new families at it: [rows 120 to 128](../tests/audit/README.md) and seeds from 15000,
16000 and 25000. Small programs tried up to 20,000 shrinks at once. No result was wrong, no message was lost, nothing hung, and
no error took 10 s.

Nothing came of killing or stopping holders one after another, in agreements or before a fatal error; of losing spares in a rebuild; of a rank
that spends 12 s in a signal handler; of outages that recur, a ring of one-way cuts, packets that are reordered or come again 5 s later; or of 150 rounds of
resets in transposes. These failed, and each has a test that failed before its mend:

| Attack | What happened | Cause | The change |
|---|---|---|---|
| 1,000 shrinks wait 25 s for a late rank, with 10% loss | Healthy nodes were evicted, on 5 nodes and on 16 | Earlier agreements' polls used up the budget, so a message that was lost six times was never repeated | Polls leave half of the burst to repeats |
| 1,000 shrinks at 1,500 packets a second, or at 1 Mbit/s | The same | The first tries swamped the link, and the repeats queued for over 20 s | A node that answers in other agreements gets 18 tries |
| A node loses every link but one (seed 25026) | It was evicted after 20 s | Only the proposer's neighbours were tried as relays | Any node is, and one that has worked is used again |
| Every node stops for 1.4 to 1.9 s at a time (seed 16029) | A false alarm | Answers that had waited through a pause were dropped, so nodes that were never awake together heard nothing | They count as old as their questions |
| A process has no descriptor left, and waits 12 s | A false alarm of a broken link | A probe that could not be made counted as unanswered | It counts as answered |
| `--report` with 10% loss (seed 15016) | 5 of 15 ranks were missing from the page | A rank that had yet to send its figures said that it had finalized, and its parent gave up | The parent waits |
| `--report`, and a death as the job ends (seeds 16007, 16019) | With that wait, `MPI_Finalize` took up to 20 s | Ranks that had heard of the death built another tree than the rest | After such a death they wait only about 4 s. The page can then lack many healthy ranks |

Three things were left, and went into the limits of the promises:

- Those 1,000 shrinks on narrow links now keep everybody, but take 33 to 35 s. Among 9 nodes, 300 took 5.7 s at 1 Mbit/s.
- 20,000 shrinks at once end the process with an internal error, since its report outgrows 256 KiB. Among three ranks 5,000 took 8 s.
- Only about 20 relays fit within the deadline (calculated). So in a larger job a node with one link left may still be evicted. It is tested on 16.

### Where the audit was wrong

The auditor made both changes, and they are [checked below](#the-repeat-after-those-attacks).

- Seed 25011 failed `mismatches_fail`. Two ranks had failed to make a persistent collective that the others made and started twice, so the
  workload numbered their later calls one too low. It now skips that number, as the halo trade did already. No check changed, and the kept record
  passes once it is numbered so.
- Seeds 15029 and 15038 failed the new `finalize_in_time`. With `--report` and a cut, `MPI_Finalize` took 13.3 and 10.5 s. Gathering the report is a
  second wait, and leaving then waits for frames that cannot cross. The promises give `MPI_Finalize` no deadline, so that case alone now gets 20 s.
  **That is looser than the first draft of the check**, and the library was not made quicker.

After the last mend the 102 new seeds passed, with 22 more of a death as the job ends: 2,397,530 calls and 4,574 errors, the slowest after 7.59 s.

## The repeat after those attacks

An auditor who wrote none of the code or the tests ran each of these once, on a machine that other work kept at a load average of 40 to 190.

| `make audit` at | Runs | Calls | Errors | Slowest error | Slowest crash report | Slowest agreement | Failed runs |
|---|---|---|---|---|---|---|---|
| fc046a0 | 1,038 | 8,790,129 | 54,864 | 8.61 s | 0.70 s | 12.38 s | 4 |
| a88aa74, with the two mends below | 1,062 | 25,205,751 | 54,520 | 8.59 s | 0.20 s | 11.99 s | none |

After the mends, `make network-tests` passed, and so did all 20 cases of `make budget`. The busiest node sent or was sent 46 packets a second when healthy
or slow, and 105 with a node lost. Under `shoal status` it was 186, and 290 on the tool's own node, which is not judged.

**Seeds 2024, 2064 and 2104 failed `recovery_in_time`: mended.** A node was cut off inside an agreement, and its ranks waited up to 12.2 s for their error:
7.2 s of silence, and 5 s for a quorum. That is within the 30 s of an agreement, but other collectives fail in 10 s, so the check stays. An agreement that was
open when the silence began now waits only 2 s for a quorum. The price: if no side has one, its ranks outlive an outage of 9.2 s, and not 12.2.

**Seed 25005 failed `repairs_in_time`: most likely the machine.** A transpose took 12.8 s, but it began 6.5 s after the last reset, while a build ran beside the audit.
Side by side under load, that job's transposes then took 2.7 to 6.7 s with no reset at all, and 2.6 to 6.2 s with the storm. The check cannot tell a slow repair
from a slow machine. It was not changed.

### The two changed tests

| Change | Was the test wrong? | Verdict |
|---|---|---|
| Seed 25011: skip a number after a failed persistent call | Yes. It compared calls that were not meant to match | As strict. It acts only after an error, and no later call can now stand in for the start that the rank never made |
| 20 s for `MPI_Finalize` with a report and a cut | No. It is a collective, and has no deadline only for live ranks that are late | **Undone.** The 10 s are back, and the library is mended |

Seeds 17000 to 17023 now cut a node or a link as the job ends. The cut came in time in 16 of them, and 12 of those failed, with up to 18.3 s. The waits had added up: for echoes,
for each neighbour in the report's tree, for idle spares, and for the last frames. Now all neighbours are greeted and watched from the start, and one that has not greeted in 6 s
is left out. Silent nodes are not timed, idle spares take no part, and the last frames get 1 s. In those seeds, and 15029 and 15038, the slowest then took 7.3 s.
The 6 s have not been tried at thousands of ranks. In seed 17021, before and after, four ranks left without waiting for the root. Their figures arrived, and the cause was not found.

### Spares from hundreds of nodes

66f9db2 gives no spare twice that would not have been before, as far as reading shows. Three things were open, and the first two went into the limits of the promises:

- Nodes are still asked one by one. In virtual time, with 10 ms round trips and a tenth of all packets lost, 400 nodes of spares took 17 s and 800 took 26 s.
  A silence or a longer round trip on top would pass the 30 s.
- Nothing is renewed meanwhile. After 15 s a rival can take an early node, and the two rebuilds then wait for each other until another reservation lapses (read, not run).
- A waking node answers repeated reminders once only if no other agreement's packet from that sender lies between them (read, not run).

### Promises about failures that nothing checks

[The list](../tests/audit/README.md) gives the check of each of the others. Four rows there said "None found" though a test exists, and now name it.

- Receives from live ranks, idle spares and `MPI_Finalize` outlast `SHOAL_DEADLINE`; its default is an hour.
- No error while a rank is blocked in a write of its own program's.
- `get_failed` is in the order of discovery; a process remembers 16 failures to make a group; faults during start-up.
- The 10 s and 30 s at 1,000 nodes are held only in the simulator and by the fleet. A rebuild with hundreds of nodes of spares *and* a fault is held nowhere.

## After the changes for fast links

The whole audit was run once more at ce5bb3e, by somebody who wrote none of it: 1,062 runs and 23 million calls, with no violation. The slowest error took
7.8 s, and the slowest agreement 12.0 s. Two changed tests were checked by readers who had not changed them. The test of replayed handshakes now gives the link's
rate, since measuring it connected the pair that the test must see connect; it is as strict. The oracle on unconfirmed deaths now allows the 50 us in which no agent could act.

## Files and windows

No seed touched a file, and those from 9000 on use only gets, fences and one lock. Seeds 13000 to 13071 were written from the documents, by somebody who had
not then read either chapter's code.

**One model serves both.** A file or window is 96 cells, and a write gives some of them a rising stamp. A read must find the last stamp that was confirmed before it began, or
all or part of a later one that had begun. That one rule catches lost, stale and misplaced data, overwritten holes, and a late write by a rank that wakes.
A digest of the buffer, as the other programs record, could not say which outcomes a failed write allows.

Each run has a tmpfs of its own, which the program fills with ballast. On a shared disk the time of `fsync` would count against the 10 s.
So these runs show nothing about a loss of power, a quota or a parallel file system.

| Runs (measured, at a load of 70 to 2,000) | Calls | Errors | Slowest error | Failed runs |
|---|--:|--:|--:|---|
| 72 | 78,693 | 4,222 | 8.07 s | 2, the scenario's mistake |
| 72, after that was mended | 104,187 | 4,480 | 7.47 s | none |

In those two, a timed kill came before the first write, so no call met the full disk, and `the_trouble_was_met` objected. The check is unchanged. The kill is now
set off by a call of a later leg.
