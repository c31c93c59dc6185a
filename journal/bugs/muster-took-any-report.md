# `MPI_Comm_create_group` succeeded though a member had made another call

**How it showed.** With four real processes, and in simulation:

- One rank gave the members in another order. It failed, but the group's first rank had success.
- Rank 1 called `MPI_Intercomm_create` with the same tag, and with the parent as its bridge. Rank 0 had success, with a group that rank 1 had never asked for.
- A leader rejected `MPI_Intercomm_create`, and went on to `MPI_Comm_create_group` with the same tag. The other leader's letter stood in for its report, so the first rank succeeded and the other failed.
- In simulation, both calls failed when two threads made them at once, which is legal.

**Cause.** A muster compared only the digest that came down the tree. From below it took any letter that could be read as a report, and a leader's introduction can.
And the letters of both calls went by the same group with the same tag.

**Fix.** A muster compares the digest in every letter, so its root hears of a difference before anybody succeeds. One that has a parent moves its tag above all of a connection's (`compound/muster.rs`).

**Test.** `nor_does_the_call_succeed_for_any_of_them` and the three after it in `crates/sim/tests/sim/create/under_faults.rs`, which failed before.
Twelve real processes also made eight random series of 600 calls of all four kinds with one tag, with ranks that were late, and in half the series ranks that erred. Exactly the rejected calls failed.

**Cost.** Protocol: the tag of such letters. Two ranks that wait for each other in these two calls are now [crossed](crossed-calls.md), and have their errors after 4.3 s (measured), where one had it at once.
If either has another thread, they wait for the deadline.

**Attacked.** Six jobs of 6 to 12 real processes made 600 rounds each of both calls, among overlapping groups in random orders, with the tags 0 and `MPI_TAG_UB`. Two used one tag in turn, with ranks that were 5.5 s late.
Four had four threads, of which two shared each tag. No call failed, and every sum was right.
