# The oracle expected a revocation from a node that had long been deaf

All figures are simulated. The library is unchanged, and the delay is a known issue.

**How it showed.** Seeds 1000910064160, 1000910091733 and 5000910022644. A one-way cut let nothing reach a node. After 7.2 s a rank there had its error, and revoked the communicator.
On the other side, a wait for a healthy rank went on for over 10 s more. The oracle called that late.

**Cause.** The oracle held that no revocation crosses a partition, but looked only at the direction from the revoker to the waiter.
By [design](../../docs/design/failures.md), a deaf node falls silent like a mute one, and its errors are not believed after `DISTRUST` (5 s).
None of those waits needed that node, and a receive from a live rank has no deadline.

**Fix.** A partition in the other direction holds a revocation up too, but only if it was 5 s old when the rank revoked. An earlier revocation is due as before.
So is a later one from the healing, as for any partition, and so is the error of every call that needs the deaf node.

**Test.** The seeds are in `crates/sim/tests/faults.rs`. So is `a_deaf_node_revokes_at_once_while_it_is_trusted_and_otherwise_once_it_hears_again`, which allows 3 s in both cases.

**Still open.** A second reader found this check looser than the old one, and not merely righter: the documents had promised that a revocation ends every operation at every member, and its packets could have crossed.
Believing such a node would bring back the bug in which a deaf node fails healthy ranks, so no mend was tried. `a_node_that_has_long_been_deaf_revokes_within_ten_seconds` makes the old demand, and is expected to fail.
