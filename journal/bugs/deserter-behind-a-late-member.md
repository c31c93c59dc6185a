# A member that had left was hidden behind one that computed

No case. The simulator found it, with one seed in 10,000 (5000002004495).

**How it showed.** A member of `MPI_Comm_create_group` or a `_from_group` call had finalized, or freed the parent. The others got their error only when those next to it in the tree had entered.

**Cause.** Each member asked only about its neighbours in the tree.

**Fix.** After 3 s a member asks about all (`call_roll` in `compound/muster.rs`). One that has left may have taken part, so the call fails only with proof that it has ended nowhere:
this member has yet to report, or the one above it says that it has not entered. A member that left after the call had failed for it passes on the first cause.

**Test.** `a_member_that_has_left_fails_a_muster_though_those_next_to_it_compute` in `crates/sim/tests/sim/create/invalid_arguments.rs`, which failed before the fix. The next test holds the other side.

**Cost.** While such a call is stalled every node asks every other, within the usual rates. There is one new answer. Time not measured.

**Attacked.** The question was that of a wait for messages, which many have reason to answer. [So all answered all](roll-call-of-a-muster.md).
