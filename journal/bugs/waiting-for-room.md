# A message that waited for a free connection neither left nor failed

Case: the known issue `waiting_for_room_puts_error_off`.

**How it showed.** A rank that could open 29 files sent to 7 nodes, by links that dropped large packets. The last message never left, even if its own link was healthy, and no error came.

**Cause.** Only idle channels lost their places in a full table. A stuck one is never idle, since it keeps replacing its connection. And a channel that waited counted no time.

**Fix.** A channel that has had its place for 3 s and is stuck loses it too. One that waits counts as stalled for as long as half of those in its way have been, but its own link is tried for 2.8 s, or until a connection fails,
before it is reported. So a healthy link is not blamed for the others. The case now has its error after 8 s (measured).

**Test.** In [shortages.rs](../../crates/transport/src/channel/tests/shortages.rs): `a_frame_that_waits_for_room_behind_stuck_ones_is_reported_in_time`,
`so_are_all_of_three_tables_full_and_they_lose_nothing` and `a_frame_for_a_healthy_link_gets_past_stuck_ones_and_is_not_blamed`. All three fail without the fix.
At first the shortest stall in the way was taken, which is a newcomer's, and 1 real run in 4 was late. `so_are_they_if_the_peers_are_stuck_too` shows that.

**Cost.** Behind a table of stuck channels, a link has at most 2.8 s to show that it works, not 7.5. While a table is full, each sweep also visits the channels that wait (not measured).

**What is left.** Each further tableful of stuck channels beyond three puts an error off by 3 s. It could be sooner only by blaming links that have hardly been tried. That has a test that is expected to fail.
