# A failed `MPI_Sendrecv` hid that it had taken a message

Found by a model that wrote none of the code, testing the real system.

**How it showed.** With a dead destination, nothing said whether the message from the living source had been received.

**Cause.** The send's error replaced the receive's outcome.

**Fix.** The error carries the envelope of that message, and the status is always set. In Rust it is `Failure::received`.

**Test.** `pair_with_a_dead_destination` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** None.
