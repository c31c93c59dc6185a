# A receive from a finalized rank hung if its node was asked too much else

Case: `full_inquiry_table_hangs_receive`.

**How it showed.** 64 ranks each kept a receive posted on 16 communicators. Another rank's receive from a rank of their node, which had
finalized, never returned.

**Cause.** Only an inquiry makes a rank say that it has left. An agent kept 1,024 and dropped any more, and those that it kept were
renewed for as long as their receives waited.

**Fix.** The limit is now on what a view shows at a time. The others queue and take turns, and a new one goes first. The queue is
bounded too, at 16,384. Beyond that the one at its back makes way, and comes first again when it is repeated.

**Test.** `crates/sim/tests/sim/messages/idle_receives.rs`, which failed before the fix.

**Cost.** No packets. While a node is asked over 1,024 things, its view changes twice a second, which wakes its ranks, and its agent's
state is larger. Not measured.

**Attacked.** A second reader ran the case with 64 and with 320 communicators, which make over 20,000 idle receives on one node. The receive failed in 0.6 and 0.8 s (measured once each).
