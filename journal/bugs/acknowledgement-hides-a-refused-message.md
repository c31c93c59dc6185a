# An acknowledgement hid a refused message

**Found by** a model that wrote none of the code, testing [the fix to finalizing](finalize-deduced-its-losses.md).

**How it showed.** A manager gave up a paused worker, shrank and acknowledged. The worker's next send succeeded, no wildcard probe ever showed it, and the status was 0.

**Cause.** Only a receive that failed counted against finalizing, and after an acknowledgement a wildcard does not fail.

**Fix.** A wildcard that finds nothing counts every living peer whose channel is broken. So does one that still waits after a shrink.

**Test.** `no_acknowledgement_hides_a_message_that_a_wildcard_cannot_get` in crates/sim/tests/sim/failures/finalizing.rs.

**Cost.** Such a program fails even if that peer sent nothing. It should go on with the new communicator, or revoke the old one.
