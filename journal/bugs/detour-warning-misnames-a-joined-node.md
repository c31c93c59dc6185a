# The warning of a detour named a node that does not exist

Found by a model that wrote none of the code, testing respawns. Case: `detour_warning_misnames_a_joined_node`.

**How it showed.** It spoke of "newcomer1".

**Cause.** `note_path` took the name of a vacancy's stand-in.

**Fix.** It takes that of the occupant.

**Test.** `a_search_passes_over_processes_that_were_respawned_at_either_end_and_its_warning_names_the_hosts` in [detours.rs](../../crates/transport/src/channel/tests/detours.rs).

**Cost.** None.
