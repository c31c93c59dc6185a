# A link is reported while a third slow detour could carry its data

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** With round trips of 0.4 s, a link is cut, and the first two relays stop as they are taken. The link is reported, though four more relays are healthy (simulated).

**Cause.** Three searches and their trials do not fit in the time after which a stuck link must be reported.

**Still open.** No fix was tried. More patience would make the error late where there is no way round.

**Test.** `nor_is_one_if_round_trips_take_400_ms` in [detours.rs](../../crates/transport/src/channel/tests/detours.rs) is expected to fail.
