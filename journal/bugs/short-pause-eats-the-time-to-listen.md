# A short pause ate a woken node's time to listen

Found by the agent's own tests of suspensions.

**How it showed.** A job was suspended twice in quick succession, with its nodes up to 2 s out of step, and a healthy node was blamed.

**Cause.** A node that wakes listens for 3 s before its suspension counts against the unheard. Those were seconds of its clock, which counts pauses of up to 1.5 s.

**Fix.** They are seconds for which it has run.

**Test.** `also_if_its_nodes_are_further_out_of_step` in [suspensions.rs](../../crates/agent/src/tests/suspensions.rs).

**Cost.** Such a node finds a real loss later by the length of its short pauses, but never after 7.2 s of its clock.
