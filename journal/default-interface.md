# The default interface is chosen from all nodes' addresses

Each node took its first address. With `docker0` first, all nodes had 172.17.0.1, and start-up said "paused or cut off".

| Option | Verdict |
|---|---|
| Skip names such as `docker0` | A list that is never complete |
| Each node takes its fastest card | Wrong where only some nodes have the fast network. Bridges also claim 10 Gbit/s |
| Rank 0 names a subnet | The same, if rank 0 has it |
| Probe every pair of addresses | Sure, but a dead network costs a timeout in every start |
| Listen on all, list them in the node's record, and let every node leader make the same choice | Chosen. It adds no barrier and no wait |

The rule takes the shared subnet whose slowest card is fastest, and passes over any address that two machines both have. It trusts addresses: a subnet that all nodes
have but that passes nothing is still chosen. The error then names the addresses and `SHOAL_ADDRESS`. A routed fast network also loses to a flat slow one.
