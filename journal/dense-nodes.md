# Rings on nodes of 192 and 256

**Problem.** There was a ring for each ordered pair and lane, of 12 KiB at the least. Messages between all local pairs took 467 MiB on a node of 192, and 847 on one of 256.
The budget is 256 MiB, of which staging has half.

| Option | Why not, or why |
|---|---|
| Smaller rings | At 256 ranks each could have 800 bytes, so frames would need cutting up. It still grows with the square |
| Give back the pages of idle rings | One unread message keeps a page, and a page for each pair is already 255 MiB |
| Each sender lends out a few rings | A few receivers that compute would keep them all, and block its messages to everybody else |
| One queue for each receiver, with places reserved by an atomic add | A sender that stops between reserving and writing blocks all behind it |
| Each receiver lends out a few rings, one sender at a time | In a gather most senders would have to queue their frames, and then compute. Their service threads come milliseconds later |
| **Each receiver has 11 rings, which a sender locks for one push** | Chosen, and the only one built |

A lock in shared memory is what [the first design](shared-memory.md) forbade, since its holder may stop. Here nobody waits for one. The receiver takes none, so it empties a locked ring.
A sender whose frames have been read moves to another, and if all 11 are locked, to the pair's own ring, which otherwise has no pages. Nodes of up to 65 are as before.

**What failed.** The first build hung on 192 ranks, with all tests of the rings passing. When a view arrives, a process first takes the frames of those that have ended, and did not give back their room, since nobody
would write there again. In a shared ring others do, and they slept for ever beside an empty ring that looked full.

It then had 19 rings of 8 KiB for each receiver, and a sender that found its ring full searched all the others. That took 46 MiB on 192 ranks, but on 256 twelve rounds were not done in 40 s, where they had taken 14 to 24.
Now the rings are as deep as the budget allows, up to 32 KiB, and a sender tries only one other in a pass.

**Measured** with `local_pairs 3000` of [growth.c](../tests/programs/growth.c): all pairs trade 3,000 bytes. One run each, on 16 cores at a load of about 400, so the times say little.

| Ranks | Shared memory before, MiB | Now | Processor seconds before | Now | A round before, ms | Now |
|--:|--:|--:|--:|--:|--:|--:|
| 66 | 55 | 27 | 2.6 | 2.6 | 15 | 13 |
| 192 | 467 | 81 | 16.8 | 14.5 | 57 | 74 |
| 256 | 847 | 109 | 39.6 | 35.5 | 199 | 219 |

**Not measured:** what the lock costs a halo when each rank has a core. It is one atomic operation a message, which also waits for the stores of the message before.

On 32 idle cores, a round on 192 ranks took 14.7 ms before and 14.1 now. After the fleet trial's steps, transpose, halos, pencils and flood, a node held 50 MiB on 2x192 and 59 on 2x256.
