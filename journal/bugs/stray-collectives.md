# The call after one without a communicator stood in for it

The counting that this entry describes is gone. [Such a call now ends the job](../invalid-handles.md).

**How it showed.** With two real processes that had asked for error codes. Rank 0 gave `MPI_COMM_NULL` to a sum and ignored the error. Its next sum was added to rank 1's first, and both had success.
The same went for a fence without a window, a start without a request, and `MPI_Comm_create_group` without a parent.

**Cause.** An invalid argument closes the communicator that the call names, and such a *stray* names none.

**What cannot be had.** A rank that only tries a null handle on a sum, and then sums with everybody, makes the very same calls. No rule lets that succeed and the other fail.
Both programs are invalid, and an error is better than a wrong answer. So the rule fails that one too, and as few others as it can.

**Fix.** A process counts its strays (`mpi/src/stray.rs`). Before its next collective on each communicator that it had then, it starts a hidden barrier whose signature has the count.
A member with another count, or with none, is in another call, so the communicator closes. Ranks that all made the same slip go on.
- A call that waits for all members needs no barrier if no stray was of its kind. Had one been meant for this communicator, the others would be in that other kind of call.
- Nobody waits for the barrier, or a nonblocking call could deadlock. So the communicator then skips 100,000 numbers for each stray, and neither an exchange nor a call on the other lane can match one of a member that differs.
- Windows and persistent collectives compare their own counts in the same way. `MPI_Comm_create_group` is not made by all members, so it has its count in its tag.

**Test.** `one_names_no_communicator` in `tests/programs/rejections.c`, each of whose ten kinds of call failed before. The two cases after it hold what must go on working.

**Cost.** For a valid program, one more load in each collective. Together with [the check for overlap](overlapping-buffers.md), a sum on one rank took 175 ns in place of 174 (measured, without link-time optimisation).
Availability, after a stray that not all members made: a communicator closes if its next call is of that kind, nonblocking or a neighbourhood collective.
After a start with no request, so does that of each persistent collective that existed then and is started again, even if a message was meant.
After `MPI_Comm_create_group` without a parent, the next ones with that rank are [crossed](crossed-calls.md). They fail after about 4.5 s (measured), or at the deadline if a member has another thread.
Protocol: one more signature, and that tag. Calls' numbers in errors include the gap.

**Still open.** Every member makes as many strays, but they were meant for different communicators. That cannot be told from ranks that all try a null handle, which test suites do.

**The stricter rule was tried, and failed.** In a prototype, wrappers revoked the world after any sum or duplication without a communicator. The known issue's program then had its error.
But two modules of mpi4py's tests, `exceptions` and `p2p_obj`, went from 131 passes to 46 failures on two ranks (measured), since all ranks try to duplicate a null handle and go on.
The library sees the same calls in both kinds of program, so no rule can fail only the one.

## Attacked

With real processes, by somebody who did not write the fix. No valid program failed, and none whose ranks all made the same slips.
They slipped between pending calls on an intercommunicator, around `MPI_Comm_idup`, in Fortran, 20,000 times between halos, and before two rebuilds with spares.
In others the head of a chain freed it or finalized while the hidden barrier waited up to 12 s for a late rank.

Three more slips let the next call stand in for the missed one, and are mended. Each has a case in `rejections.c` that failed before.

- **An unsupported collective**, such as `MPI_Win_create` or `MPI_File_open`, on one rank. To close the communicator would fail programs that all try one and do without.
  So it is counted on the communicator that it names, and compared before the next collective there. That costs those programs one hidden barrier.
- **A start that came to no request**, for a negative count or a null pointer. It now counts as a start with no request.
- **Agree, shrink or rebuild without a communicator.** They have an order of their own and are never refused, so a barrier cannot guard them.
  The count is now part of the call that the members compare. It is never reset, since a rank that is a round ahead stays so.
  The cost: after such a slip that not all made, those three calls fail for good on every communicator that the rank had, so none of them can be recovered.
  The agents' protocol has three more kinds of call. A valid program's packets are unchanged.

## Attacked again

With real processes on three layouts, and no valid program failed. In 6,000 random steps, all ranks or a subgroup tried unsupported calls, each rank another one.
They did so between pending, persistent and neighbourhood collectives, around windows and intercommunicators, and on duplicates that were not yet made.
In other jobs all ranks also gave agreements no communicator, through four deaths, three rebuilds with spares and a shrink.

One gap showed. An agreement that named a communicator too early took part without the count, so the others had `MPI_ERR_NOT_SAME` though all had made the same slip.
It now carries the count. The case `early_after_a_stray_agreement` failed before.

## Recovery after a stray agreement

**How it showed.** One rank gave `MPIX_Comm_agree` a null handle, as one does that a split has left out. From then on the world could be neither shrunk nor rebuilt, so the documented loop gave up.

**Cause.** One count served all three calls, though a shrink cannot stand in for a missed agreement: the members compare the kind of call too.

**Fix.** Stray shrinks and rebuilds are also counted apart, and a shrink or a rebuild carries only that count. Agreements on the old communicator fail as before, and the new one starts afresh.
That alone would not be safe. If the slip was meant for this communicator, the rank's first shrink can meet the others' agreement, and its second would then succeed as their first.
So once a member's shrink or rebuild has failed for a mismatch or for lateness, its later ones there carry the whole count.

**Test.** `recovery_after_a_stray_agreement` in `rejections.c` failed before. `shrinks_apart_after_a_stray_agreement` holds the other side.

**Cost.** No packet has changed. If every rank slips once, but some in an agreement and some in a shrink, the next shrink now fails, and the program must make another.

**Still open.** [A stray shrink or rebuild bars recovery for good](../../tests/known/valid_call_fails_after_an_invalid_one/README.md). A rank that only tried a null handle makes the very same calls as one that is a shrink ahead,
whose new communicator would be the others' previous one.

**Attacked.** The count of an early agreement had a second reader, who found no harm. A valid program never makes an early call. Each later call declares its own count, so an older one that is caught up cannot lower that.

**Attacked again,** with real processes. Each of 2,000 random programs was a row of agreements, shrinks and rebuilds, blocking or not, in which every rank gave a null handle to some calls of its own choice.
On two ranks, 7 calls succeeded though they had met an earlier or a later one, and 2 did on three ranks (measured). The fix had brought that wrong answer back.
A member that had lost step carried its count of all strays, and another that of its stray shrinks alone. The two could be equal, though the members were a shrink apart.

A shrink or a rebuild now carries the whole count or nothing, and nothing only if its member is in step and has had no stray shrink or rebuild. So where any member has had one, all compare what they did before the fix.
`shrinks_apart_after_strays_of_both_kinds` failed before. The same programs now have no such success, and no survivors got different groups when a rank was killed among the calls.
The cost: if all ranks have given a shrink a null handle, one rank's stray agreement bars recovery again.

**Attacked a third time,** and the rule held. Two members that carry the same whole count have made as many calls, as before the fix. If both carry nothing, then neither has missed a shrink or a rebuild,
and the one that is ahead has had no such call fail for a mismatch, so each has met the other's of the same turn. Without strays every call carries nothing, as it always did.
A model of the rule tried 1.2 million ways for two or three ranks to slip in up to seven calls. The first version let 4,160 calls succeed out of step, and this one none.

Real processes ran 5,400 random programs on 2 to 5 ranks, with this version and with d595809, which is from before the fix (measured). They mixed agreements, shrinks, rebuilds and sums, with null handles in place of calls and between them.
None of the 1,471 programs without strays had an error. Calls succeeded out of step only where the ranks' strays cancelled out, which is the known issue: 76 times, each of them among the 86 of d595809.
890 calls that had failed now succeed, and one that had rightly succeeded now fails, in a program with strays.
In 334 more programs a rank was killed among the calls. No call succeeded out of step, and all survivors had the same class of error, or a group of the same size.
In the 107 of those without strays no shrink failed, and the other calls failed only for the dead rank or for want of a spare.
