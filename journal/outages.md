# Riding out an outage

## The problem
Three racks that lost each other for 15 s ended a job in which every process was healthy. A rank without a quorum withdrew after 2 to 5 s, since a decision might yet count it.
And when the network healed after 8 s, the first two racks to hear each other evicted the third, whose heartbeats were a few ticks behind.

## What a call without a quorum does
These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Block for minutes | Calls must return within 30 s |
| Take the entry back, and begin a new agreement on the next call | A decision may already count the entry. Ranks also time out different numbers of times, so they would disagree on which agreement is next |
| Keep the agreement open, and hand it to the next call | Chosen. The agents cannot tell a repeated call from a long one, so the proof is unchanged |

The hard case is a program that does not repeat an agree, as the documented recipe does not. One rank could then have had an error where another commits a leg.
The first idea was to revoke the communicator in that case. That ends the waits, but leaves survivors on different legs. The second was to have such a rank withdraw whenever the agree
succeeds. But a cut between a leg's last call and its vote leaves all flags at 1, so all ranks would withdraw. So an entry now says whether a call waits for it, the roll is called anew after an outage, and an agree
with an unclaimed entry fails for all. A rank withdraws only if the decision was drafted before its call failed.

The class is `MPI_ERR_OTHER`, which already meant that nobody was left out. But a loop on that class would also repeat a futile shrink for ever, so the error has a code of its own.

## Healing
A node proposes no eviction for `SILENCE` after it last distrusted half the electors. The test uses `DISTRUST` (5 s) and not silence, since an outage of 7 s silences only the rack that is heard last.

## What the simulator found
Seeds from 9000000000000 on cut the network into racks, often in the middle of a vote, and heal it near the instants at which calls fail. Half of them do not repeat an agree.

- At first 166 ranks withdrew in 149 seeds, since the cut came after the draft. In most of those nobody had had the result. Now the next rebuild carries a flag that shows this, and in 150 seeds none withdrew.
- A shrink of one communicator abandoned the agree of another for good, so repeating that agree gave a mismatch. It can now be claimed again.
- One seed failed by a fault of the test: among three racks, a death and a spare gave one rack a true majority. Deaths are now drawn only among four racks or more.
- In 300 more seeds, 36 ranks withdrew, all in programs that do not repeat an agree. Where some members have had a result and others an error, nothing else keeps the survivors alike.
- With `HEALING` at 0, and prepared results ignored too, 35 of 60 seeds failed.

## A needless error of finalize
A program that rode out an outage by repeating an agree got an error from `MPI_Finalize`. The agree's frames were stuck, and any stuck frame counted against any send that the communicator had ever made.
Looking only at stuck frames of messages is not enough, since an acknowledgement may wait for a second. So the error is now dropped if those frames are acknowledged later,
and finalizing waits up to 5 s for that. A receiver that refuses one fails its own finalize, now also for part of a long message.
On real processes, with a cut 0.3 or 1.5 s after a ring of messages, 4 and 2 of 8 ranks had the error before, and none after.

## Where the aims stand

| Aim | Result |
|---|---|
| The nine cases of outages, three times in a row | Holds: 9 of 9 each time |
| A bad link among 512 emulated nodes costs under 5 s | [Holds for a cut, and missed for large packets](detours.md#on-512-emulated-nodes) |
| Two models keep their digests through 100 faults, for at most 12 lines of Fortran | Holds: 43 and 44 recoveries, and 5 lines |
| Checkpoints cost under 5%; stepping again within 2 and 12 s | [Missed at 5.7 and 7.3%](resilient-loop.md#copies), where the wire takes 4.8 and 6.4. Recovery holds, at 0.52 and 7.7 s |
| 200,000 fresh seeds | 4,500 mixed ones passed while [their cost](simulated-channels.md#the-cost-of-a-long-soak) was measured. The long run belongs to [the check of the promises](promise-checks.md) |
| Fewer lines and timers, and 20 known issues about links gone | [Missed](detours.md#the-size-of-failure-handling-counted-again): more of both, and 8 are gone |
