# No call connects all pairs of nodes without need

**Problem.** Among 512 nodes, an allreduce, a reduce or a broadcast of 256 KiB or more had each node talk to all 511 others. So had every reduce-scatter, and a long scan. A review found that by counting the peers in the plans.
All pairs take seconds to open through tunnels, and each pair is a channel that a later stall sets repairing. The cause was that `Cost` had no term for peers. [Allgathers](few-connections.md) had a surcharge of their own.

## The choice

`Cost` now has `peers`. A plan with more than 256 counts as 8 times as slow, and the allgathers' surcharge is gone. So nothing changes on up to 257 nodes.

| Option | Verdict |
|---|---|
| Any plan with at most 64 peers wins | Not built. Where only `binomial` is left it could be any number of times slower, and from about 1,100 nodes the main job's step would take a third hop |
| A price for each peer | Not built. It would move choices among few nodes, which were tuned by measurement |
| **A weight of 8 above 256 peers** | Chosen. In a sweep of 5 layouts, 3 machines, 8 calls and 7 sizes, the best plan with few peers was predicted at 0.02 to 5.7 times the time of all pairs. Above 3.6 it was always a scan on nodes of one rank |

## A plan with few peers

| Option | Verdict |
|---|---|
| Callers cut their buffers, as `reduce_table` does | It does not help a user's calls. That function stays, since it also bounds a restore's scratch |
| Exchanges in pieces for everything | A broadcast crosses each link 9 times or more. They serve scans, and elements that are too long for halving |
| Pieces one after the other | Predicted at 26 ms for 8 MiB by the review, against 20 for all pairs |
| **[Halving in pieces](../crates/plan/src/algorithms/pieces.rs), up to four abreast** | Chosen. A piece's plan is built once, and moved to each strand's memory, counter and tags. Halving learned to broadcast for it |
| A pipelined reduce-scatter of several levels, with credit | Not built. It would halve the bytes of a reduce and a reduce-scatter, but is a new algorithm |

Pieces are variants, and exist only above 257 nodes. So no fault seed runs differently.

## What it costs

**Simulated** by the forecast's engine on 512 nodes of 4, at 100 Gbit/s and 50 us, one run each, in ms. The predictions are in brackets. The simulator opens connections for free.

| Call | 256 KiB: before; now | 1 MiB | 8 MiB |
|---|---|---|---|
| Allreduce | 4.3; 0.76 (4.9; 0.58) | 5.2; 2.4 (5.2; 1.2) | 26.5; 21.6 (17.6; 8.1) |
| Broadcast | 6.0; 0.69 (4.7; 0.48) | 6.9; 1.7 (4.9; 0.97) | 16.8; 16.5 (11.0; 7.2) |
| Reduce | 3.2; 0.79 (5.0; 0.58) | 3.9; 2.4 (5.6; 1.2) | **15.2; 21.7** (13.8; 8.1) |
| Reduce-scatter | 2.2; 0.76 (2.4; 0.58) | 2.8; 2.3 (2.6; 1.2) | **12.8; 21.6** (9.3; 8.1) |

- The model is too hopeful of long calls in pieces, by up to 2.7 times, and of all pairs by 1.5.
- On 512x64 only the allreduce of 256 KiB was simulated: 0.87 ms before, and 0.67 now. With so many leaders all pairs are far quicker than the predicted 4.9, so **long calls may well have got slower there.** The longer runs were given up, for lack of cores.
- Where the link is the limit, the predicted loss at 64 MiB on 512x64 is 1.1 times for an allreduce or a broadcast, 2.1 for a reduce and 2.3 for a reduce-scatter. Through tunnels it is 1.6, 1.9, 2.9 and 3.3. `SHOAL_ALGORITHM` still gives the old plans.
- **The main job is as it was.** Its step, its transpose, a small sum, a barrier and an allgather get the same plan and prediction as before, on six layouts up to 1,024x192 and two networks.

**Measured** on 263 emulated nodes of one rank: an allreduce, a broadcast, a reduce and a reduce-scatter of 1 MiB and a scan of 128 KiB gave the same bits as the last release. A process had 98 descriptors after the first and 127 after all, where it had 562 and 571. The machine was too busy for times.

## The exceptions

[The tests](../crates/plan/tests/connections.rs) hold every other call to 128 peers.

- An all-to-all, and the root of a gather or a scatter. Their data differs for each node. That includes pencil columns and the calls with counts, whose peers follow the data.
- A long scan on nodes of very few ranks, on a slow link, where pieces would be over 8 times slower.
- Not tested: elements of kilobytes, and hundreds of ranks a node that are placed at random.

**Evidence.** The checker proves each kind of call in pieces on 263 uneven nodes, in CI. Once, with pieces forced from three nodes on, it also proved every variant on 1 to 48 ranks, and the engine gave the reference on real bytes.
