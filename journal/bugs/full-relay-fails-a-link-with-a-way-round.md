# A broken link with a way round ended the job when its relay was full

Found by a model that wrote none of the code, testing detours. Case: `full_relay_fails_a_link_with_a_way_round`.

**How it showed.** With nodes of 32, 32 and 1 ranks, 1,024 busy channels needed a relay that holds 553.

**Cause.** Only idle tunnels made way, so the other channels starved for 7.5 s.

**Fix.** Tunnels take turns of 2 s. A relay that has no room says so, if it reaches the peer's node, and that excuses the wait. That alone held in simulation, but not among real processes: so busy a relay takes seconds for a trial. So a wait is also excused while the relay is slow and brings other data from the same node, and a turn lasts until a handshake has passed.

**Test.** `busy_channels_take_turns_at_a_full_relay` in [detours.rs](../../crates/transport/src/channel/tests/detours.rs). No test but the case has a slow relay.

**Cost.** A channel that is broken even by way of a full relay is reported only once the relay has room.

**On starved cores it still fails.** The relay's share of a core decides, and not the ends' (measured at 63481701 on a busy machine, one run each):

| Short of a core | Outcome |
|---|---|
| Nobody | The job finishes |
| All 65 ranks, on one core | A broken link, after 48 s |
| The 64 ends, on one core | Slow, but no error in the 70 s that it was given |
| All 68 of a layout with four relays, on one core | The same |
| The relay alone, beside 5 or 10 busy processes | Slow, but no error in 120 s |
| The relay alone, beside 30 | A broken link, after 62 s |
| The relay alone, at the lowest priority | A broken link, after 11 s |

Every excuse for a wait needs a word from the relay: that it has no room, or other data from the same node. So starved a relay presumably has none for some channel within 7.5 s, and to that channel it is a path that does not work.
To excuse silence too would put off the error for a link that has no way round. So it stays, as [a known issue](../../tests/known/starved_relay_fails_a_link).
