# `MPI_Finalize` failed for a message that had arrived

**Found by** a model that wrote none of the code, testing [the fix to finalizing](finalize-deduced-its-losses.md).

**How it showed.** A rank sent a word in an outage, and freed 70 communicators. The word arrived and no call failed, but the job did.

**Cause.** That fix counted stuck frames of a forgotten communicator as lost, though the transport keeps them.

**Fix.** The rule is deleted. If they are lost, the receive fails, and that fails the receiver's finalizing.

**Test.** `such_a_message_does_not_fail_it_if_it_arrives_after_an_outage` in crates/sim/tests/sim/failures/finalizing.rs.

**Cost.** None.
