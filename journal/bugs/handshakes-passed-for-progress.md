# On a link that passes only small packets, handshakes passed for progress

No case. Two other mends caused it, and the [check of the promises](../promise-checks.md) found it with the audit's seeds 27001, 27002, 27004 and 27005.

**How it showed.** Where a node could send only packets of about 100 bytes, some ranks got no error until the link healed after 15 s. In the simulated network, a link of 20 ms that
drops packets over 1,400 bytes was not reported within 200 s if both ends had frames to send.

**Cause.** A dialler's proof left in one packet with its first frame, and was lost with it. The other end saw that its welcome had arrived and had no answer, took the dialler for paused, and
counted that as progress. A growing probation should have ended that, but connections that the peer replaced had been made to count a sixteenth of a failure, for the sake of [full links](full-links.md).

**Fix.** A connection that the peer replaces is excused only if it carried 2 KiB, or the link is known to be full. The four seeds then held in 16 runs of 16, in at most 9.4 s (measured).

**What was left.** With both ends sending, the link of 20 ms was then reported after 10.5 s, and one of 100 ms after 32 s (simulated). We tried writing the proof in a packet of its own, which brought both to 7.8 s.
But with real TCP the four seeds then failed in 13 runs of 20, probably because the ends that only receive no longer saw anything wrong. So that was undone.

**Test.** `replacements_that_carry_only_a_handshake_count_as_failures` in `crates/transport/src/channel/tests/alarms.rs`.

**Cost.** On a full link that is not yet known to be full, a replacement lengthens the probation sooner.

**Attacked.** A second reader tried other limits and delays in the simulated network.

- **Broken, and mended:** the fix had left the cause alone, and it worked the other way round too. A welcome left in one packet with an acknowledgement, 80 bytes in all. A link that passed a hello
  of 32 bytes lost that, and the dialler took the listener for paused, even with no delay and only one end sending.
- **The mend:** once the peer's process has begun a handshake, a connection is silent until the rest has come. A peer that really is paused shows that by leaving the next hello unread.
  The welcome now leaves alone, which costs a packet for each connection. The proof still rides with the first frame, so an end that only receives still sees the fault.
- Limits of 40 to 1,400 bytes with delays up to 250 ms are now reported within 8 s, whether one end sends or both (simulated). The tests are `so_is_such_a_link_with_a_long_delay`, which is no longer
  expected to fail, `so_is_such_a_link_whatever_its_limit_and_delay` and `so_is_a_link_that_passes_a_hello_and_nothing_longer`. `a_dialler_may_stop_for_minutes_before_its_proof` holds the other side.
- With real TCP the four seeds held in 16 runs of 16, in at most 9.5 s (measured).

**Attacked** again, from the other side. Either end was paused for a minute at each of 20 instants of a first or a second handshake, with and without losses: no alarm in 3,200 runs (simulated).
But a hello could still pass for progress where [the receiver had no room or no file](waiting-for-room.md), and both of those are mended.
