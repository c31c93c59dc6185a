# A link passed heartbeats, but was too narrow for an error

Case: `error_news_too_large_for_link`.

**How it showed.** One node could send only packets of about 100 bytes. Its own ranks had their error after 7.8 s, and the others after 11 to 14 s.

**Cause.** In a small job a heartbeat's packet was shorter than a notice's. So the node stayed heard, and could not say what it had found.

**Fix.** Pings and their answers are padded to 160 bytes, which holds a notice or a vote. A node that can send or receive less is silent after 7.2 s.
A ping for heartbeats carries at most one notice, and so does one that repeats news which went unanswered twice.

**Test.** `a_node_whose_packets_must_be_short_is_silent_unless_its_error_passes` in crates/agent/src/tests/error_broadcasts.rs tries limits from 20 to 390 bytes, each way.

**Cost.** Up to 3 KB a second more from each node. Such a node is now left out by a shrink.

**Attacked.** Only by reading, which found nothing. A notice that is too long for the link also rides on the pings for heartbeats, so those are lost with it.
