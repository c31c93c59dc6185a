# A link with a deep queue was called broken

Case: the known issue `deep_queue_false_alarm`.

**How it showed.** A halo on 2x16 crossed a port of 1 Mbit/s whose queue could hold 12 s. Every rank had an error after 12 to 28 s.

**Cause.** There were three. The queue grew to 9 s, and nothing excused a stall unless a dial opened. The agent's probes gave up on an answer after 6 s.
And a new channel had to make three round trips in 7.5 s, unless a sweep happened to fall between its hello's receipt and the welcome.

**Fix.** A flow that is answered after 2.4 s of silence looks at its average round trip. If that has grown too, the silence was a queue and not a loss. While such answers keep coming,
the node's flows slow down, their stalls are excused, and probes of that link count as answered. The round trips of a first handshake no longer count as a stall.
The halo now ends after 43 to 46 s (measured). Slowing the flows alone was tried first, and left the queue over 6 s deep.

**Test.** `a_queue_that_grows_12_seconds_deep_is_no_broken_link` and `a_cut_behind_a_deep_queue_is_reported_in_time` in [full_links.rs](../../crates/transport/src/channel/tests/full_links.rs),
`a_new_channel_has_the_whole_time_for_two_round_trips` in repairs.rs beside it, and `a_link_that_answers_through_a_deep_queue_needs_no_probe` in control/network.rs.

**Cost.** Behind such a queue, a fault that spares other flows is reported up to 20 s later, where before every flow had a false alarm. On a new channel, a size limit is reported two round trips later.

**What is left** stays [a known issue](../../tests/known/deep_queue_false_alarm), with the proof that not all of it can be mended.
