# Checks took the only socket from the tests of a link

Found by CI, where `test_so_does_one_whose_limit_is_lowered_to_fewer_files_than_its_agent_watches` of [test_faults.py](../../tests/network/test_faults.py) failed now and then.

**How it showed.** A rank with no descriptor left waits for one that computes. Their link is cut, with no way round. In 6 runs of 12 the error came after 16 to 19 s. In three it came after only 5 s.

**Cause.** Such a process has one socket for all trials. The node's checks and a link's first three trials both come every 0.8 s, so once they met, the check took the socket from all three.
The healthy link stayed in doubt, and the fourth trial went through a relay. That [passes](no-files-hide-a-way-round.md), so a way round seemed to have been needed.
A verdict then takes 36 failed trials in place of 10, and one socket makes two a second.

**Fix.** One of those three trials that finds no socket, or has to give it up, is repeated at the next beat. In 24 runs the error came after 7.9 to 8.7 s.

**Test.** `checks_that_take_the_only_socket_do_not_put_off_the_verdict` in [link_tests.rs](../../crates/transport/src/channel/tests/link_tests.rs). Without the fix the verdict takes 16 s.

**Cost.** While a test finds no socket, the process asks a connection to make way at every beat, and not every 0.8 s.

**Still open.** If a way round was really needed, or packets were lost, one socket still takes about 18 s for the 36 trials.
`one_socket_finds_in_time_that_the_way_round_is_cut_too` shows that, and is expected to fail.
It is no regression, since 8e622f71 tested no link while the peer computed. Three fixes were simulated, with 16 seeds each. False alarms are in ten minutes on a link with a way round.

| Tried | Verdict after | False alarms with 10% loss | With a latency of 15 ms |
|---|--:|--:|--:|
| Nothing | 14 to 16 s | 0 | 0 |
| A trial whose connect has not opened makes way at once | 9 to 16 s | 0 | 0 |
| Any trial makes way at once | 7 to 9 s | 4 | 16 |
| A verdict takes 16 trials | 7 to 9 s | 3 | 0 |

Both that are in time end healthy jobs, which is worse than a late error.
