# After many respawns, a cut link with a way round failed calls

Found by a model that wrote none of the code, testing respawns. Case: `detour_is_missed_after_many_respawns`.

**How it showed.** With 56 respawned processes on a link's two hosts, its cut gave errors, or had healthy ranks left out.

**Cause.** Each of them counted as a third node, so one relay in 57 worked.

**Fix.** Channels and agents take relays from other hosts, if there are any.

**Test.** `a_search_passes_over_processes_that_were_respawned_at_either_end_and_its_warning_names_the_hosts` in [detours.rs](../../crates/transport/src/channel/tests/detours.rs). No test holds the agents' part by itself.

**Cost.** None known.
