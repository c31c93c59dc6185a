# A send that was not cancelled was dropped

Case: `cancelled_send_is_lost`. Also two relatives: a cancellation that a failure interrupts (audit seed 2005), and one of a
message that `MPI_Mprobe` has matched.

**How it showed.**
1. A send of 32 KiB was cancelled while its receiver computed. `MPI_Test_cancelled` said no, and the message never arrived.
2. If a revocation ended the wait for a cancellation, the sender got an error and the receiver got the next message: a gap.
3. The wait for a cancelled send that a probe had matched lasted until `MPI_Mrecv`, which might be for ever.

**Cause.** The two ends did not come to one decision. The sender could complete the request with a copy after it had asked for the
message to be forgotten. The receiver forgot it before the sender knew, and did not answer at all for a matched probe.

**Fix.** Only the receiver's answer ends a retracted send, and there always is one: a pull, `Claimed` or `Retracted`. After the last,
the receiver matches nothing behind the message until the sender confirms. The header of `mailbox/mod.rs` draws it.

**Test.** `crates/sim/tests/sim/messages/cancelling.rs` has one for each. All three failed before the fix. A fourth cancels sends and receives at random.

**Cost.** Two new frames. A cancellation holds up that sender's later messages for one round trip. A cancelled send that a probe has
matched is copied, whatever its size. Matching checks one more empty set; not measured.

**Attacked.** A second reader raced 3,000 cancellations of 5 sizes against matched probes, frees and disconnects at both ends, and two against a finalize, inside a node and between two.
Every send was either cancelled or delivered, and none hung.

## A send failed with another, and could no longer be cancelled

**How it showed.** A rank held an `MPI_Isend` to a peer that had finalized. After an `MPI_Sendrecv` to that peer had failed, cancelling the first send gave an error.

**Cause.** A wait that gives up on one send to a member that has left ends all sends to it, in one pass. So the other had failed before the program asked for it back.

**Fix.** Those others are marked, and `MPI_Cancel` replaces the error of one that has not been collected. Nobody has matched it, and nobody can.
To fail each only when it is waited for was weighed and dropped: a loop of `MPI_Waitany` over such sends would need a [survey](waitany-outlasts-a-finalized-peer.md) for each.

**Test.** `a_send_to_a_rank_that_has_left_can_be_cancelled_after_another_has_failed`, in the same file, failed before.

**Cost.** One flag in each request. Such a send still gives the error if it is tested before it is cancelled.

**Attacked.** In 1,700 runs, a receiver took some of up to 59 sends and freed the group, perhaps with a receive left behind. The sender gave up on one more, and then cancelled most of the rest.
Every cancelled send ended without an error, and none was both cancelled and delivered (simulated). The same held in 8 jobs whose receiver finalized (measured).
