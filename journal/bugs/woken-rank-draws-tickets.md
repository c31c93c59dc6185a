# A left-out rank that woke got 31 more flushes

Found by a model that wrote none of the code, testing the real system.

**How it showed.** It drew tickets from a counter on its node, with success.

**Cause.** A flush with nothing pending looked at the engine only once in 32 times.

**Fix.** That shortcut is gone. Each flush makes a pass, and checks the window and its own membership.

**Test.** `tickets_after_being_left_out` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** Measured once, without link-time optimisation: an idle flush takes 245 ns in place of 17, and 855 in place of 44 if the window spans nodes.
