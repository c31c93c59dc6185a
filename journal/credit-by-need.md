# Credit that follows need

**The problem.** A receiver divides 4 MiB among a communicator's members, and keeps as much in reserve. At 32,768 ranks a sender starts with 192 bytes, which is one RTS.
Every raise was 256 KiB, so the reserve covered 15 senders, and a cell of a grid in three dimensions has 26 neighbours. Two other patterns took a round trip for each message at any size of job.

| Pattern | Change | Before | After |
|---|---|--:|--:|
| 26 neighbours send 8 fields each, at 32,768 ranks | A raise is what the messages need | 15 senders can be eager | All 26, by the tenth exchange |
| 1,200 messages of two tags, all of one tag received first | The receiver lends credit for that tag | 5,200 ms | 48 ms |
| 300 `MPI_Issend` of 32 bytes, received after probes | The data travels with the RTS | 730 ms | 13 ms |

The first row is a [test](../crates/engine/tests/flood/main.rs) of the real engine at that size, and its "before" is arithmetic. The others are emulated, on links of 1 ms and a busy machine, one run each.
Their "before" is from the reports that found them. Received in the order of sending, the 1,200 take 25 ms, and the 300 standard sends take 3.

## Raises
- An RTS for a message that could have been eager raises its sender to twice that message's cost, and 16 KiB at least. Credit takes one exchange to come back.
- A sender that runs out while a receive names it is doubled. One of a flood gets the whole 256 KiB as before, since few senders at a time should drain quickly.
- In the largest jobs most of the reserve was granted only while at most one message was unexpected. A halo often has more. Now it is also granted to a sender whose message had a receive, unless the receiver is flooded.

## Loans
A receive that finds no match asks a holder for one message, which takes two round trips. Three ways to send more were weighed:

1. **More ordinary credit.** The sender would spend it in order, half on the wrong tag, and stall again.
2. **Room in every ask.** An ask may never be answered, and its room would be lost to the reserve.
3. **A loan after the first answer.** It is always answered at once, by messages and a refund. This was built.

The loan is booked as credit that has been recalled, so it flows back to the reserve as messages are received, and the bound on unexpected memory is the same. It needed one new frame and no new state.

## Small communicators
Making and freeing a duplicate of `MPI_COMM_SELF` took about 45 system calls, for a shared segment that was never used. A member that is alone on its node now makes that at its first collective.
In one run of an unoptimized build on a busy machine, a round took 4 us of processor time, where 120 had been reported.

**Not done.** A short gatherv inside a node still takes over three times as long as a gather: it polls the node for a kept plan before it moves anything. A barrier of one rank still takes the path of any other.
