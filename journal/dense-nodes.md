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
