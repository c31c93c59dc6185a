# Ranks on crowded cores took a healthy link for broken

Found by a model that wrote none of the code, testing detours. Case: `busy_ranks_take_a_fast_link_for_broken`.

**How it showed.** With 72 ranks to a core and no fault, detours began, and then a link was called broken.

**Cause.** Any stall began a search, also a wait for a slow peer's half of a handshake. One trial that passed sent the whole node through relays, which were as slow. Each handshake then needed twice as many processes to run, and every stall began another.

**Fix.** A search needs something that speaks against the path: a connect or bytes that the peer's host has left unanswered from one tick to the next, damage, or eight failed connections. A process could also take 8 s to give a channel its turn, and counted that against the link, so a tick now serves such a channel. A first try took one look at bytes in flight for enough, and detours still began.

**Test.** `peers_that_are_only_slow_begin_no_search` in [crowded_cores.rs](../../crates/transport/src/channel/tests/crowded_cores.rs).

**Cost.** None known. A detour round a real fault is still slow on such cores.
