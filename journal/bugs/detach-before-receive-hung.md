# Short buffered sends, a detach and then the receives hung

**Found by** a model that wrote none of the code, testing [the fix to finalizing](finalize-deduced-its-losses.md).

**How it showed.** A ring that had worked hung in `MPI_Buffer_detach`, with no fault.

**Cause.** That fix kept a buffered message in its buffer until it had left, and beyond the credit that needs a receive.

**Fix.** A flush, a detach or a full buffer moves short messages into the 4 MiB of standard sends.
The first copy is withdrawn from single copy before it is freed. A first try did that afterwards, and the test got wrong bytes.

**Test.** `a_detach_does_not_wait_for_the_receives_of_short_messages` in tests/suite/failures/finalizing.rs.

**Cost.** A detach reports the short messages that were lost before it. Those that are lost later fail only `MPI_Finalize`.
