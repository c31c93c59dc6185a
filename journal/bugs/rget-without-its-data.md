# `MPI_Rget` succeeded without its data

Found by a model that wrote none of the code, testing the real system.

**How it showed.** When a member died during the call, its request was complete and the buffer was not filled.

**Cause.** The receives of a failed window end unseen, and "nothing is pending" passed for success.

**Fix.** Every call that completes an access ends by checking the window.

**Test.** `gets_while_the_window_fails` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** None.
