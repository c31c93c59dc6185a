# Ring, chain, Bruck, halving and the flat yardsticks

**Problem.** The first algorithms either send a message to every node or send the whole buffer in every round. That
leaves middling data and tiny all-to-alls on many nodes without a good choice, and nothing to compare the hierarchy
with. The times of calls here are *predicted* by the cost model, on the default machine (65 us, 2.5 Gbit/s). None is measured.

| Call | New | Best of the others |
|---|---|---|
| Ordered allreduce of 64 KiB, 512x4 | halving 8x8x8, 864 us | reduce-scatter, 2,228 us |
| All-to-all of 8 B, 512x1 | Bruck at radix 8, 347 us | streamed, 4,156 us |
| Ordered allreduce of 8 B, 512x64 | flat, 679 us | exchange, 128 us |
| Order-free allreduce of 64 MiB, 512x1 | ring, 428.9 ms | reduce-scatter, 428.8 ms |
| Broadcast of 16 MiB, 512x1 | chain, 104 ms | scatter-allgather, 65 ms |

**One conveyor.** A ring and a chain differ only in where a piece starts, is loaded and is unloaded. So each is a
function from a node and a visit to those facts, and staging, merging and credit are written once.

**A wrong guess.** The ring was expected to win on many nodes with long data. It only draws, to within 0.1%: it puts the same bytes on
the link as reduce-scatter, and the model charges nothing for having many peers. If cold connections or colliding
senders cost something on real machines, the model has to learn that first. The first ring also sent a slice as one
piece if it fitted a slab, which left the link idle for a hop at each stop: 198 ms for 16 MiB on 512x4, where
reduce-scatter takes 107 ms. Slices are now cut into as many as four pieces that travel abreast.

**Uneven counts.** Halving usually folds the odd nodes into others first, for two more hops with the whole buffer.
Here the nodes of joined ranges take their seats in turn, and a message is the overlap of an old segment with a new one.
Even ranges nest exactly, and uneven ones pay with twice the messages. Bruck's bundles are not padded to the fullest
node, since every node can work out whose bundle it holds.

**The flat all-to-all is not always the loser.** With links of 100 Gbit/s the cores are the limit, and the model prefers
it for blocks from about 64 KiB, because it packs nothing: 14.7 ms against 19.1 ms for 1 MiB on 6x4. The model does not
count the connection that it needs for each pair of ranks.

**The price in tests.** The checker's tests now take 20 minutes of one core (measured, on a busy machine).
