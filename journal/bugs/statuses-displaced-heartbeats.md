# Lists of finalizing or paused ranks made healthy nodes silent

Case: `finalizing_ranks_silence_healthy_nodes`.

**How it showed.** At 512x64, with every other rank in `MPI_Finalize` and no fault, all nodes were in doubt and many took healthy nodes for silent (simulated). Paused ranks on many nodes did the same.

**Cause.** A heartbeat carried its node's lists, and an answer was cut at three packets. Those then held 47 nodes of 512, so gossip was eleven times slower.

**Fix.** Every answer has the heartbeats of all nodes. The lists are a [status](../../docs/design/failures.md#membership) that travels behind them, and a heartbeat only names its version.
A status stays the same while time merely passes, so it has to reach each node only once, and a ping asks for those that are lacking.
Nobody counts on from a silence that a newer version may have taken back. Otherwise a late status would blame a process that had woken.

**Test.** In crates/agent/src/tests: `when_every_other_rank_has_finalized` in finalizing.rs, and all three in paused.rs.

**Cost.** `Ping`, `Pong` and the agent's saved state have a new format. While hundreds of nodes have new statuses, each sends up to 50 more packets a second.
An answer is no longer cut, so it takes a packet or two more where most of 1,000 nodes have long been silent or have often changed their statuses.
A paused process can be found a tick later than before. Speed was not measured.

**Attacked.** Where 62 ranks on each of 1,000 nodes pause and wake at different times over 8 s, statuses changed faster than they travelled, and a 63rd that stayed paused was found late.
A second reader mended that: a node whose pings are answered within 0.4 s gets up to 20 packets of statuses in an answer, which is 200 a second. The last test in paused.rs holds it (simulated). It takes minutes, so it runs only when asked for.
The same reader found two other things that could displace a heartbeat: [agreements](agreements-starved-heartbeats.md), and [a ledger that needed fragments](large-ledger.md).
A third looked at the 20 packets, only by reading. The asker judges its room by its quickest neighbour, so a node whose own link takes under 230 packets a second can be asked for more than it can send.
Its heartbeats come first in each answer, and no false alarm was found to follow.
