# After a respawn, a host that could exchange no data was never left out

Found by a model that wrote none of the code, testing respawns. Case: `respawned_process_hides_that_its_host_is_cut_off`.

**How it showed.** The job rebuilt in vain for a minute, and ended.

**Cause.** The respawned process is a node of its own, so checks passed without leaving the host.

**Fix.** `Directory::share_links` says which nodes are on one host. Neither checks nor data between those count.

**Test.** `a_process_that_was_respawned_on_its_host_does_not_hide_that_a_node_is_cut_off` in [reach.rs](../../crates/transport/src/channel/tests/reach.rs).

**Cost.** None known.
