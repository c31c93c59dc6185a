# A rebuild's waits for nodes of spares added up

Cases: none. The promises used to list it among their limits.

**How it showed** (simulated). Nodes of spares that stopped answering one after another cost 20 s each. Healthy ones cost a round trip each.

**Cause.** Nodes were asked in turn. A later one was hailed only until its first answer.

**Fix.** The lowest nodes that should have enough are asked at once. While one keeps a rebuild waiting, the later ones are hailed every 3 s.

**Test.** `a_rebuild_is_in_time_though_nodes_of_spares_go_mute_in_turn` in crates/agent/src/tests/delays.rs, and the first two in second_reader.rs beside it.

**Cost.** While it waits, a packet to each node of spares every 3 s. Rebuilds that compete may reserve spares that they then release.

**Attacked.** A grant that was overtaken by its release [was believed](stale-answers.md). The wait for spares that another rebuild holds stayed within the 30 s: under 16 s if the holder
is frozen, dead or without power, and 23 s if both wait for one mute node (simulated, in delays.rs). It is no longer listed as a limit.
