# A call made at once after a rejected one matched the others' first

Case: `retry_matches_the_rejected_call`.

**How it showed.** A rank gave an invalid argument to a `_from_group` call, or as a leader to `MPI_Intercomm_create`, and at once made the call again.
The others' first call succeeded with its second. The other calls that make a group close their parent, so they were safe.

**Cause.** A rejection was played only to a waiter that had stalled and asked.

**Fix.** A call first plays every rejection that could be of the same call (`compound/rejection.rs`). The arguments that were valid say which those are:
members, label, bridge, leader and tag. A rank that is known not to be a leader keeps none. Where a doubt is left, the next call is put off until the
rejection is a second old, so that those who wait in another call can claim it. The first real letter in reply ends the doubt.

The new test also showed that two reminders which crossed made each other look out of date, again and again. They no longer count among a group's frames.

**Test.** `a_call_made_at_once_after_a_rejected_one_does_not_stand_in_for_it` in `tests/suite/collectives/mismatches.rs` tries each invalid argument, and failed before the fix.
`crates/sim/tests/sim/create/invalid_arguments.rs` has several culprits, two rejections in a row, and a next call of other members.

**Cost.** Only after an invalid argument: the next such call may start a second late. If the others never made the rejected call, their next one that fits it
fails, and the rank that rejected waits for the one after. No rank can tell that from a retry. Protocol: a rejection is an empty letter, reminders and forecasts
travel as answers, and a muster's tag is made up differently.

**Attacked.** Random series of six calls, with random rejections and delays, went wrong in 10 of 2,000 even with one label (simulated). A member that had given up left a letter, and its reminder was
overwritten or looked out of date. Another group's success then settled the rejection, and the letter failed a later call and put all after it out of step. Now a reminder holds for as long as its letter is there,
and none is sent for a letter that has come. The series are in `crates/sim/tests/sim/create/random_series.rs`. Four kinds of them held in 6,000 runs each, and series of connections in 2,400.

Two kinds still failed there: those whose calls differ only in the argument that was invalid.

**Attacked again, and the guess removed.** A rank with an invalid group does the same whoever was meant. So if a retry can succeed, two calls of other members can succeed out of step.
But an error is possible. The rank now *bars* every call that fits its valid arguments, for good: it refuses to make one, and rejects one to whoever waits. That replaces the second's delay and
the replies of the fix above. A rejection whose call is known for certain is played as before, and the retry succeeds.

Four more ways to the same wrong match were found. Each has a test in `retries.rs` that failed before, as has the invalid group:

- A leader of `MPI_Intercomm_create` with an invalid leader, bridge or tag guessed likewise. It now bars too.
- The oldest of 1,025 rejections was forgotten. It now becomes a bar.
- Another group's success forgave a rejection, though a letter for it was still to be used up. Reminders could not show all such letters: not beyond 64, and not one that is held back for credit.
  Now none is forgiven, so nothing has to be seen. The test has the first of those two ways.
- After [crossed calls](crossed-calls.md), a rank played a rejection to neighbours that had never made that call. It now plays it to those who were waiting. If another needs it, it becomes a bar.

**Cost.** Availability, and only after a program's own mistake. An invalid group spends that label at that rank, and a null label those members. If both are invalid, the rank can make no `_from_group` call again.
A leader likewise loses a tag, or a partner, and a barred connection closes its local communicator as an invalid argument does. All this holds even if every rank gave the same invalid argument.
A rejected call that the others never made keeps its place in the order, however many other groups are made. Tests that expected the barred retries to succeed now expect an error within 10 s. No change of protocol.

**The bars were attacked** (simulated). Their memory is bounded, at 1,024 rejections and 1,026 bars, and an error from a fault or from a bar adds none. Two things are refused that should not be.
Each has a test in `retries.rs` that is expected to fail.

- A call with valid arguments is barred if it was crossed, and a member was late for it. That can follow a fault, if some members skip a call in which another waits. The late one's first call cannot be
  told from a retry, so to lift the bar would let calls succeed out of step. Another label works (`a_call_that_was_crossed_succeeds_when_it_is_tried_again`).
- A bar knows a label, or a list of members, by 16 bits. So it also refuses one in 65,536 others (`an_invalid_group_bars_no_other_tag`). More bits would have to come from those that keep valid calls apart.

**The 16 bits, mended.** A bar was matched against the letters' tag, which had to hold the label, the members and both. But nobody plays a rejection to a letter, only to a reminder or a roll call.
Those now carry the label's and the members' digests whole, 64 bits each, and the letters' tag is a hash of both. So valid calls are kept apart by 60 bits too, where some had 44.
`an_invalid_group_bars_no_other_tag` and `nor_does_an_invalid_tag_bar_other_members` failed before. The cost is up to 11 more bytes in a reminder, and 12 in a roll call.

**The crossed call stays barred.** Counting calls, as [the roll call](roll-call-of-a-muster.md) now does, does not lift it. Take a member that fails in call Y, which was crossed with X, and then calls X.
In one program it meant to make both, so this is the X that was crossed. In another Y was X with a wrong label, so this is the retry. Every process does the same in both, so any rule that lets later calls succeed
pairs them wrongly in one. The bar could be spared where no other member of X is in Y, as in the test. That was not done, since after a fault X is usually Y without the lost.
