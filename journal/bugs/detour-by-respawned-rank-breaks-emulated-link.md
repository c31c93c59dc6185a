# On emulated links, a detour by a respawned process ended the job

Found by a model that wrote none of the code, testing respawns. Case: `detour_by_respawned_rank_breaks_emulated_link`.

**How it showed.** Calls kept failing, though the data had a way round.

**Cause.** The accepting end told its link that the tunnel came from the channel's peer, and not from the relay. So the emulator began to expect segments on a plain stream.

**Fix.** A relayed stream keeps the identity that its trial gave it.

**Test.** `a_respawned_process_relays_between_emulated_nodes` in [node_agent.rs](../../tests/suite/failures/node_agent.rs).

**Cost.** None.
