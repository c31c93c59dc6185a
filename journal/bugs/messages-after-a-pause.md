# Two living ranks could not exchange messages after a collective had failed for a pause

Found by a model that wrote none of the code, testing the real system.

**How it showed.** Long after a paused rank had woken, its messages with one other rank still failed.

**Cause.** The stalled collective broke the channel to the silent member, which is for good.

**Fix.** It only closes the communicator. A channel is broken only for a send, a receive or a probe that is given up.

**Test.** `messages_after_a_pause` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** None.
