# A peer with no descriptor left hid the way round a link

Found by two tests of [test_faults.py](../../tests/network/test_faults.py), which began to fail when [stalled waits came to test their links](link-unseen-while-its-peer-computes.md).

**How it showed.** A rank waits for one that computes, and neither has a descriptor left. Their link is cut, and a third node reaches both. The wait failed after 8 s.

**Cause.** A process with no descriptor resets its callers. A direct test took that for a sign of life. Through a relay it saw only that the tunnel had closed, as it does when the relay cannot reach the peer.

**Fix.** The relay says that it was turned away, and one rule (`Trial::was_turned_away`) judges both kinds of path. That excuses only tests. Data for such a peer still fails in 10 s, as on a healthy link.

**Test.** Those two, and `nor_is_one_that_is_slow_or_whose_ends_are_busy_or_lack_files`, which now cuts that peer's link too. All three failed before.
Two other tests demanded the error for that very cut, against the promise. They now cut a link with no way round, and keep their limits.

**Cost.** One more word in a relay's protocol.
