# `--map-by ppr:N:node --bind-to core` bound nothing

Case: `ppr_node_leaves_ranks_unbound`. Found by a model that wrote none of the code, testing the launchers.

**How it showed.** The launcher warned that the mapping had room for one rank. `--bind-to core:2` was ignored after `--map-by socket`.

**Cause.** The count for each node was applied to each core.

**Fix.** It counts only with an object inside the machine. A bare number may follow `core` in either option.

**Test.** `ranks_are_mapped_and_bound_as_asked`, in `crates/cli/tests/launcher/binding.rs`. It fails without the fix.
