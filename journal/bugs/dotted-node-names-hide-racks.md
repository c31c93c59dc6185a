# Dots in the names of nodes hid their racks

Found by a model that wrote none of the code, testing the resilient loop. Case: `dotted_node_names_hide_racks`.

**How it showed.** Partners shared a rack, and were lost together.

**Cause.** `SLURM_TOPOLOGY_ADDR` was cut at its last dot.

**Fix.** `SLURMD_NODENAME` is taken off its end first.

**Test.** `racks_are_known_even_if_the_names_of_nodes_have_dots` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** None known.
