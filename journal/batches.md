# Short frames for one peer leave together

**The problem.** A model sends each neighbour a message for each field. Between nodes each was a write of its own, which costs 12 us on the test bridge.
With 8 fields a rank made 20 writes an exchange where 2.5 would do. [batch.rs](../crates/transport/src/channel/batch.rs) has the design.

The rule was set first: only a nonblocking send may be held, and it is not complete until it has left. It leaves at the next call that is no send or receive, and within 50 us if its rank computes.

All times are emulated on a kernel bridge, on virtual Zen 5 cores, in us for one exchange with four neighbours on 4x4.

## When a batch leaves

| Way | Verdict |
|---|---|
| Hold everything until the next wait | A lone message would be later, and a program that computes before its wait would meet the alarm at every step |
| Hold until as many frames as last time | One interrupt splits a burst, and a program that alternates two halos is always wrong |
| **Hold until a count that two of the last eight bursts had** | Built. A wrong guess costs one more write, and never a wait for the alarm unless the burst is shorter than any usual one |

The frames wait outside the channel, as records with no numbers. So nothing that repairs, acknowledges or counts a backlog knows of them, and the engine is unchanged.
The answers to frames that were read together share a write in the same way, and need no alarm.

## What each part gains

One build with switches, on a machine of its own, three runs in turn. Its host was busy, so the rows with TCP alone scatter widely.

| | 8 fields of 512 B | Of 4 KiB |
|---|--:|--:|
| Intel MPI | 348, 377, 400 | 436, 457, 486 |
| Batches | 136, 146, 145 | 328, 401, 321 |
| With TCP alone | 178, 109, 166 | 330, 227, 445 |
| With an alarm of 200 us, which is set once | 143, 131, 134 | 237, 235, 249 |
| With no alarm | 99, 96, 99 | 193, 198, 192 |

A bare program with no alarm takes 41 and 107, on a machine where the best peer took 313 and 380.

**The alarm is the largest cost that is left.** Setting a timer that is the core's next takes 7 us on these machines, since the hypervisor must do it. Clearing it takes as long, and moving it twice that.
One that lies beyond the next clock tick takes 0.8 us. So the 50 us cost a third of the time at 512 bytes. At 4 KiB the sends outlast the alarm, which must then be moved.
No cheaper clock was found. A waiting neighbour could watch the time, but all ranks are in their sends at once. A receiver could ask, but receivers often wait for senders that merely compute.
Trusting a burst that has always ended as expected would make the alarm cheap, and would hold a message for 4 ms or more when the guess is wrong. That breaks the rule, so it was not built.

The alarm rings 48 us after the send has returned. The service thread then needs its own time to get the core, which was not measured here. In an earlier build, whose code was not kept, such a message arrived after about 135 us.

## What went wrong
- **The first build was slower than no batches: 680 to 730 us against 476.** The time for setting the alarm counted as a pause of the program's, which ended the burst and set the alarm again. A rank made 16 writes and set 9 alarms an exchange.
- A burst of two messages to one peer would have paid 14 us to save 12. So nothing is held unless three writes can be saved.
- `MPI_Waitall` never took the lock if all its requests were short sends, so it would have returned with them held.

## Datagrams
A datagram now holds several records, and those of messages may come to 6 KiB, where one had to fit 1,400 bytes. A halo of 4 KiB on 4x8 took 60, 61 and 70 with that, and 68, 74 and 77 without.
The cipher comes from `ring`, which uses the vector AES instructions, in place of `aes-gcm`. That was a lesson of the earlier build, and was not timed again. It is about 1% of a profile.

## The price
Blocking sends used to be [coalesced](floods.md) after 32 in a row, and then waited for milliseconds though they were complete. The rule ends that, so a flood of short blocking sends is slower.

When 23 ranks each send one rank 400 messages of 64 bytes on 6x4, three runs took 13.1, 13.8 and 14.3 ms, against 6.9, 3.4 and 7.9 before. Open MPI took 4.5 to 5.0, and Intel MPI 12.8 to 14.1.
[This patch](blocking-floods.patch) holds blocking sends too after 32 in a row, under the same alarm. On 4x4, in unoptimized builds, it took that flood from 5.7 to 9.1 ms down to 4.4 to 5.2. Its tests were not run.
It is left out because a send that has returned would then be lost if its process were killed within those 48 us.

## Where it stands
Release builds with 16 code generation units, on a machine of their own, in three alternating runs. "Now" has the shorter path of a request and the node's pool of buffers too.
The host was busy in the third run of "before" and the peers, and in the second of "now".

| | Before | Now | Best peer | Speed over the peer's, by medians | Target |
|---|--:|--:|--:|--:|--:|
| 8 fields of 512 B, 4x4 | 584, 410, 545 | 124, 130, 137 | 452, 412, 462 | 3.5 | 5 |
| 8 fields of 4 KiB | 702, 494, 669 | 199, 293, 237 | 526, 509, 524 | 2.2 | 3 |
| A neighbourhood call of 512 B | 82, 55, 73 | 46, 77, 55 | 56, 52, 51 | 0.9 | 2.5 |
| One field of 8 B, 4x8 | 78, 44, 518 | 37, 334, 42 | 41, 38, 49 | 1.0 | |
| 512 B | 127, 48, 960 | 48, 75, 46 | 47, 40, 54 | 1.0 | |
| 4 KiB | 101, 67, 175 | 58, 144, 60 | 60, 49, 89 | 1.0 | |
| 32 KiB | 244, 154, 797 | 154, 450, 170 | 158, 150, 223 | 0.9 | |
| 256 KiB | 2,468, 1,556, 7,357 | 1,580, 3,304, 1,625 | 1,197, 1,204, 1,403 | 0.7 | 0.8 |
| 1 MiB | 11,859, 10,747, 18,230 | 10,404, 14,817, 11,255 | 7,588, 7,769, 8,690 | 0.7 | 0.8 |

The peer is Intel MPI on 4x4, and the better of that and Open MPI on 4x8. MPICH was not run. In the quietest runs, single fields on 4x8 are no more than a sixth quicker than before, and long ones not at all.
