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

**Attacked** in the simulated network, with a table of six places.

- **Broken, and mended:** one stuck channel among 39 healthy ones lost its place after 3 s, and went to the back of a long queue. Its wait did not count there, since those in its way were healthy.
  It was reported after 11 s with a delay of 20 ms, and not within a minute with 100 ms, or beside 30 paused peers. It now keeps its place until it is reported, unless half of the table is stalled, and that takes 8 s.
  The test is `stuck_frames_are_reported_in_time_while_healthy_ones_keep_the_table_full`. The cost is that healthy channels do without that place for 4.5 s more.
- **Broken, and mended:** if it was the receiver's table that was full, each new hello lay unread, and passed for a paused peer. Seven stuck senders took 17 to 22 s, and twelve took 28.
  The stall now comes back when the peer answers, and they take 8.8 and 9.9 s. The test is `so_are_stuck_senders_that_take_turns_in_their_receivers_table`.
- **Broken, and mended:** data behind a sounding started its channel's record afresh, failures included. So the next hello to a receiver with no file passed for progress, and the report
  was late by the pause before that dial. The test is `so_it_is_whenever_it_comes`.
- **Held:** 300 runs that mixed resets, dead flows, damage, size limits, full links, pauses and a lack of files. Every frame came once and in order, and nothing hung.
- **A cost:** a healthy link that lost a tenth of its packets, behind 16 or 35 stuck ones, was reported with them in 3 runs of 1,000.

**Attacked** again: 400 more mixed runs, with deep queues and round trips of up to 5 s besides, lost, doubled and reordered nothing, and all came to rest.

**A second reading** of the first test, which was changed twice after it was written. Its size limit rose from 1,000 bytes to 3,500, and rightly: the short frames of a waiting channel add up to over 1,000,
so all 40 links were stuck, which takes up to 29 s with the first version of the fix and with the last. Its time rose from 9.5 s to the 10 that are promised. But its three stuck channels became two without right.
Since spares are spread, three take 10.1 s in 2 runs of 16, where they took at most 9.7. That case is back as `so_they_are_if_they_are_half_of_that_table`, which passes since [young connections are kept](slow-lossy-and-crowded.md). A second test watches the same case for 10.5 s. With six stuck channels it is still expected to fail.

**What is left.** Each further tableful of stuck channels beyond three puts an error off by 3 s. Eighteen senders to one such table take 12 s, and 36 take 40. Where stuck channels are half of a table
for which healthy ones queue, it took up to 14 s with a delay of 100 ms.

No fix can cover all of that. Only a connection can test a link, and a file holds one at a time. So with N times as many links as files, some link gets at most 10/N seconds, in which a healthy one that loses
a packet or two looks the same. We tried turns of 1.2 s, not 3. Six tablefuls were then in time, but the healthy link was blamed in 48 runs of 500, not 2, so that was not kept.
That has a test that is expected to fail.

Turns of 1.4 s were tried once more, after the later mends. The test of many tablefuls then passed, but five other tests of shortages failed, among them `a_long_wait_for_room_on_slow_or_lossy_links_is_no_stall` (simulated).
