# A link that the job itself had filled was called broken

Cases: `full_link_false_alarm`, `transpose_on_slowed_link_false_alarm`.

**How it showed.** With real TCP behind a switch port of 2 to 100 Mbit/s that drops what it cannot queue, a halo or a transpose failed
after 8 s or more with "the link is broken".

**Cause.** Each channel was judged alone. Among hundreds of flows some back off for many seconds, and their spares' first large
packets are dropped too. Alone, that looks just like a link that drops large packets.

**Fix.** A node's processes now share what they see of the way to each node, as docs/design/channels.md specifies. Each of its three
rules was added because a real run still failed without it:

- A stall is excused when a dial opens and other flows deliver large packets despite losses. That cured the halo.
- In the transpose the others are on other nodes, and 1 job of 2 still failed. So a long queue before a node that is taking frames in
  excuses a stall too. The queue alone would not do: a route that becomes longer and drops large packets looks the same.
- Behind a queue of 50 packets, and not bytes, no SYN got through. So the flows to a node slow down for a channel that is short of time.
  That is done by the kernel's pacing, since their bytes are in the kernel already.

At first any flow that lost packets counted. On a link that lost a tenth at random, the flows then yielded all the time, and a halo of 19 s
took over 90. So handshakes must now show a queue as well.

The transpose still failed now and then, after 40 s. A frame had started again on 20 or 30 connections, and each had lengthened the
probation of the next, at both ends, until none counted as progress. Such replacements now count a sixteenth as much.
Then 2 jobs of 9 took over 190 s, not 80, so a connection behind a long queue is now left alone for 4 s.

A bound on the bytes in flight was not used. It would have to follow a rate that can fall at any time, and to span all nodes.

**Test.** `crates/transport/src/channel/tests/full_links.rs`, in a simulated network with a queue that drops. It notes limits on rates
but does not obey them, so their effect has been measured only by hand.

**Cost.** A link that drops large packets, and also has a long queue that other nodes keep full, is reported up to 20 s later than
before. So is a fault that stops one channel's frames but not its handshakes, while other flows keep the link to that node full.
**Measured** on a crowded machine: the halo of 16 MB at 10 Mbit/s takes 22 to 55 s, where the link could carry it in 14. A node's
shared memory grows by 16 bytes for each process of the job, and each dial makes one or two more system calls. Records have one more flag.

**Attacked.** A second reader ran real TCP behind a shaper.

- **Mended:** behind a queue of about 1 ms or less, a halo on 2x32 still failed after 8 s (100 Mbit/s with 10 kB, and 20 Mbit/s with 3 kB).
  No dial could time such a queue, so nothing was excused. Now a flow that gets past a loss, and not its first, excuses a stall without one.
  The test is `nor_are_those_behind_a_queue_too_short_to_time`. The cost: a fault that stops one channel's frames but not its handshakes
  can now be reported 20 s later on a lossy link too, if other flows between the same two nodes go on.
- **Held:** 2x64 behind a queue of 100 packets. Beside a full link, a cut was an error after 7 s and a paused node after 5, and stuck flows
  were replaced in 5. A size limit was an error after 8 s where the sender's own node had filled the link.
- **New with this fix, and [since mended](size-limit-beside-full-link.md):** where another node fills the link, a size limit is an error after 28 s. It was 8. The sender sees just what
  a starved one sees. The fix stays, since the false alarm needed no fault at all.
- **[Since mended](deep-queues.md):** a queue 12 s deep (2x16, 1 Mbit/s, 1.5 MB) was still called broken, after about 27 s.

**Attacked** (the 4 s behind a long queue). A second reader found nothing, in the channels' seeded world. A flow that is stuck behind such a queue is still replaced in time, even if its
successors are stuck until 5.5 s, and a size limit there is reported within 8 s. The rule had no test. It now has
`a_silent_connection_behind_a_long_queue_is_kept_for_a_while_and_then_replaced_in_time` in `crates/transport/src/channel/tests/second_looks.rs`, which fails without it.
