# A wait for a lock overlooked a paused second reader

Found by a model that wrote none of the code, testing the real system.

**How it showed.** The error came only when the first reader unlocked.

**Cause.** Only the first holder was watched.

**Fix.** A waiter that finds several readers watches every member.

**Test.** `paused_second_reader` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** Such a wait also fails for a silent member that holds nothing.
