# On a link that passes only small packets, handshakes passed for progress

No case. Two other mends caused it, and the [check of the promises](../promise-checks.md) found it with the audit's seeds 27001, 27002, 27004 and 27005.

**How it showed.** Where a node could send only packets of about 100 bytes, some ranks got no error until the link healed after 15 s. In the simulated network, a link of 20 ms that
drops packets over 1,400 bytes was not reported within 200 s if both ends had frames to send.

**Cause.** A dialler's proof left in one packet with its first frame, and was lost with it. The other end saw that its welcome had arrived and had no answer, took the dialler for paused, and
counted that as progress. A growing probation should have ended that, but connections that the peer replaced had been made to count a sixteenth of a failure, for the sake of [full links](full-links.md).

**Fix.** On any connection but a channel's first, the proof is written by itself. And a replaced connection is excused only if it carried 2 KiB, or the link is known to be full.

**Test.** `so_is_a_link_that_passes_only_small_packets_while_both_ends_send` fails without the first part, and `replacements_that_carry_only_a_handshake_count_as_failures` without the second.
Both are in `crates/transport/src/channel/tests/alarms.rs`. The link is now reported after 7.8 s (simulated). One that passes only 64 bytes still takes 18 to 35 s.

**Cost.** One more packet for each such connection. Not measured.
