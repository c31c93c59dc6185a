# Calls that make something, and calls between two sides, escaped the signature

Cases: `comm_split_matches_an_allgather`, `unlike_grids_wrong_halo`, `intercommunicator_mismatch_succeeds_or_hangs`.

**How it showed.** `MPI_Comm_split` on one rank and an allgather on the others both succeeded, with rubbish. Ranks that gave
different grids got the wrong neighbours' halos. On an intercommunicator a root with another operation or type got a wrong result, a
differing list of counts passed, and a receiver that gave `MPI_PROC_NULL` for the root hung everybody.

**Cause.** The library carries these calls out by ordinary collectives, which had the ordinary signatures. So only those were compared, and
not the program's call.

**Fix.** Each such call has a `Purpose`, whose name its collectives bear, with a hash of the arguments that must match. Where ranks
may rightly differ, all check what all gave: that `MPI_Comm_create` gives each rank the group that it named, that a side agrees on `high`,
and that the edges of a graph pair up. An unpaired graph may still be made and queried, as programs do, but takes no neighbourhood
collective. Between two sides, the claims hold the operator, everybody who faces the root must name it, a side compares its lists
of counts, and a call with a list is another call than one without. A user's element of 510 bytes or more is hashed into the signature, where it was
taken modulo 509.

**Test.** `tests/suite/collectives/mismatches.rs`, the cases `makers`, `shapes`, `unpaired_edges`, `element_sizes` and `sides`.

**Cost.** Signatures have new names, so the protocol has changed. A split gathers 24 bytes a rank where it gathered 16.
`MPI_Dist_graph_create_adjacent` has one more allgather, and allgatherv and reduce-scatter between sides one more barrier. Not measured.
The report counts these calls' collectives no longer, and shows no byte count for a user's operation on large elements.

**Attacked.** A second reader ran a legal program whose ranks differ wherever MPI allows: true flags of different values, disjoint and empty groups, arguments that count only at a root or leader,
other datatypes of the same signature, large users' elements, persistent exchanges started in different orders, ranks with no neighbours that run ahead, and 3,000 runs of exchanges behind a late rank. Nothing was refused.
The change to `crates/sim/tests/sim/create/under_faults.rs` only follows the new arguments, and drops no check.
