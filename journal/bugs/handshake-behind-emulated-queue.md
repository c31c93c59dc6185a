# On a full emulated link, handshakes never ended

Case: `congestion`. It holds at 6873b5f, and broke once frames had to wait for the end of the handshake.

**How it showed.** With no fault, 32 ranks on `--layout 4x8 --bandwidth 100mbit` each sent every other 32 messages of 30 kB. After about 35 s some links were called broken.
With three such jobs on each two cores, that happened in 6 runs of 24 at 86cbdc1, and in none of 12 at 6873b5f (emulated).

**Cause.** The emulator queues all that streams write, where a real host would keep it in each socket. A SYN waits at most 0.5 s at a port, but a dialler's proof waited for seconds, behind all that its node had written.
So the listener saw a new dial overtake the old connection, and replaced it. The dialler had already written 700 kB on that one, and wrote them again. That kept the queue long: one run had 6,138 replacements, counted at both ends.
A real port holds up a flow's first packet no longer than its SYN.

**Fix.** It is in the emulator, and the channels are unchanged. The first 1,500 bytes of a flow wait at most as long at each port as a SYN does. They still use up the link's time.
With it, 24 runs of 24 passed, and none replaced a connection. With real TCP, through queues of 20 ms to 3 s at 100 Mbit/s, the same program passed 12 runs of 12 (measured).

**Test.** `a_new_connection_does_not_wait_for_all_that_others_have_written` in `crates/transport/src/net/tests/emulated.rs`, which fails without the fix.

**Attacked.** Six variants with checked payloads, among them bulk data, an incast, 5 Mbit/s, loss and cuts, had no error. But a staged test showed that the first version let a short piece of the first packet overtake a long one,
since each one's limit included its own time on the wire. The limit is now the same for all, and `the_pieces_of_a_first_packet_overtake_a_long_queue_in_their_order` holds that.
Another reader found that a piece could still pass one that a cut had held. Now none passes a first packet of the same sender (`they_keep_it_if_a_cut_has_held_the_earlier_one`).

**Cost.** None outside the emulator. A real network that let SYNs overtake seconds of data, but not the next packet of the same flow, would still cause these replacements. None such was tried.
