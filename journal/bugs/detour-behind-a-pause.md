# A pause puts off a detour

**Open.** The answer is exact, but comes up to about a second late. Found by seed 5501040023475 at 534e97cc, one of 200,000.

## The trace (simulated)

| At, s | What |
|--:|---|
| 45.15 | The link between nodes 0 and 2 stops passing TCP |
| 45.32 | Process 20, on node 0, sends to process 7, on node 2 |
| 45.33 | All of node 0 pauses for 7.07 s, which is just too short for an error |
| 52.40 | It wakes. Its channel's stall is 0, since a process counts only the time in which it ran |
| 56.20 | The stall reaches 4 s, and a search begins |
| 56.21 | The message arrives by a relay, 10.88 s after the last fault began |

A search usually begins after 2.4 s, which would have been in time. This seed has 5 ms of jitter on a link of 1 us. Earlier connects had therefore
seemed to meet a queue (`QUEUE_DELAY` is 1 ms), and a full link is given `CROWDED_TIMEOUT`.

The first guess was that a connect which spanned the pause had been timed as a deep queue. Printing the channel's state at each tick showed otherwise:
the score was that of an ordinary queue.

## Why it is not mended

The two costs add up by design: a pause of up to 7.2 s, and then 2.4 to 5.1 s of the sender's own running time. Only the sender can search, and it is the one that is paused.

| Option | Against it |
|---|---|
| Count a pause towards the search | On crowded cores a process cannot tell a pause from a wait for a core, and needless detours are a known issue there already. It is one more rule in the judging of links |
| Raise `QUEUE_DELAY` | It mends this seed, and not a link that is truly full |
| Let the receiver's tests of the link advise the sender's node | A new message, for a case that needs two faults within a few seconds |

`data_takes_a_detour_in_time_though_its_sender_pauses` stages it without the seed, so it outlives changes to the engine. [Damage behind a pause](damage-behind-a-pause.md) has the same cause.
