# The simulator runs the real channels

**Problem.** The simulator had its own model of a channel, and did not depend on `transport`. So no seed ran a handshake, a resend or
the watchdog, and a change to the channels would have had to be written twice. The model was also kinder than the product. Its first
frame needed no handshake in good weather, it reported a link after exactly 7.5 s, and it recovered within 1 s of a healing.

**Choice.** Each simulated process has a `Channels`, and the simulator is its kernel. [The design](../docs/design/simulator.md) lists the files.

| Option | Why, or why not |
|---|---|
| The world of the channels' own tests | Not built. It has one packet in flight, and a poll looks at every socket |
| Packets in all seeds | Not built. Every frame would cost an acknowledgement and a timer on the agenda |
| The old Reno, with real bytes and a receive window. Without weather, long segments, instant acknowledgements, and no timer before a loss | Chosen |

A real process maps 32 receive buffers when it starts. A simulated one takes them as needed, from those that its thread's last seed left.
The channels needed no other change but a public parser of records. Their dice were already seeded.

## Cost

Processor seconds in user mode and peak memory, with the test profile, on a busy machine. Each is one run, on six threads (eight with weather).

| Seeds | From | Before | After | Memory before | After |
|--:|--:|--:|--:|--:|--:|
| 2,000 | 1,000 | 68 s | 84 s | 138 MB | 150 MB |
| 2,000, black holes | 1,000,001,000 | 120 s | 137 s | 136 MB | 151 MB |
| 3,000, every call | 10^12 | 202 s | 235 s | 171 MB | 183 MB |
| 60, weather | 2 x 10^12 | 43 s | 55 s | 574 MB | 700 MB |
| 12, many nodes | 3 x 10^12 | 245 s | 304 s | 1,100 MB | 1,363 MB |
| 300, overlaps | 4 x 10^12 | 29 s | 33 s | 64 MB | 61 MB |
| 300, exchanges | 5 x 10^12 | 27 s | 31 s | 187 MB | 208 MB |

In the profile of seeds with every call, no function of the channels or of TCP has over 1.4%.

## What failed

**A false alarm on a link of 2.4 Mbit/s** in a transpose among 40 nodes. It took two changes to the model to end it.

1. Each socket put all that it had into its node's queue, where others waited behind it for seconds. Linux lets a socket queue only a little.
   That alone did not help: the link was still called broken after 7.8 s.
2. SYNs and resets passed the bulk lane's queue, and hellos did not. So two ends whose connections had crossed turned down each other's hellos for 1.7 s,
   each having connected again before the other's arrived. Then every step of the next handshake waited for over a second. Now all short packets
   pass, as under `fq_codel`, and the transpose ends after 22 s. A node with one plain queue was not tried. The channels' known issues with round trips of 2 s may apply there.

**The product is late in one case** that the model passed. A link begins to damage data 0.9 s before its next sounding, and a third node is cut off 5 s later.
That node has its error after 10.000000008 s. The channels count a stall only from their next tick, and the design allows 9.3 s from
the first stuck frame, so the sum can be 10.3 s. It joins the known issue of the same fault among 32 nodes, as `in_a_row::so_at_the_worst_moment`.

**Eight tests missed their moment**, since a first frame now waits for a handshake. None of their checks has changed.

| Tests | Now |
|---|---|
| Five in `miscarriages` that try a fault at each moment of a call | Try the same moments, and 800 us more |
| Two there with hundreds of nodes | Open their channels first. A longer search found no moment, and took five minutes |
| The known issue in `mismatches` | Opens its channels first. Its passing twin runs both ways |

**The seeds of known issues run differently.** The one among 397 nodes now keeps within its budget of packets, and its test demands that. The one among 407
still does not. The long transpose in bad weather ends 49 s after it was due, where it was 35 s. The four slow seeds have calls of 63 to 127 s.

**The tests of the model** (`fabric/tests.rs`) now test the channels, with the times that [channels.md](../docs/design/channels.md) gives.
A healed link may take 3.6 s to carry frames, where the model took 1 s. A dead peer is reported up to one tick later. A sender's pause counts as 1 s of a stall, and not as none.

## The oracles

No oracle has changed. The one that times calls in weather needs to know when frames were in transit, which the model used to tell it.
`wiretap.rs` now finds that out from the bytes that sockets carry. As before, soundings and damaged frames do not count, and nor does a wait for the receiver to read.

The seeds can now find bugs in the channels. These are in `make planted`:

| Planted bug | Of the first 1,000 seeds, fail |
|---|--:|
| `no-payload-checksum` | 30 |
| `duplicate-frames` | 38 |
| `no-resending` | 111 |

## More seeds

Beyond those of the tests, 60,000 seeds without weather passed. Of 2,600 with weather, two failed. One is among the four slow seeds.

The other is 2000000002050, in which a black hole parts two of 26 nodes. From the ninth generation on, the job makes 2,000 to 10,000 connects a second.
Node 14 takes in 375 packets a second, and its workers are sent 555 first SYNs a second. It is left out of an agreement. The seed failed on the old model too, with
a vote that took 31 s. It is a known issue. Why the channels go on connecting at that rate has not been looked into.

## The cost of a long soak

Measured on 100 seeds of each kind, in milliseconds of a core for each:

| Black holes | Every call | Detours | Exchanges | Overlaps | Joins | Outages | Weather |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 25 | 27 | 47 | 67 | 151 | 247 | 378 | 511 |

Beyond that, clearing new pages took 16 and 86% of two short runs. With freed memory kept, it took 2% of a longer one. The rest of the profile is flat: allocating has 6%, and no function of Shoal's over 4%.
Ticking waiting engines every 200 ms, and not every 20, made joins and outages only a fifth cheaper. It is less like the runtime, so it was not kept.
`--mixed` gives the dear kinds smaller shares. It leaves out weather, where 1 of those 100 seeds (2000100000081) had a call of 70 s, as the four slow seeds do.
