# A wildcard receive hung on the second lost rank

Found by a model that wrote none of the code, testing the real system.

**How it showed.** After a crash had been acknowledged, a receive from any rank never noticed that another member fell silent.

**Cause.** Silent members were looked for only while the communicator was open, though messages go on in a closed one.

**Fix.** A stalled wildcard always looks for a silent member that has not been given up yet.

**Test.** `wildcard_after_two_losses` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** None.
