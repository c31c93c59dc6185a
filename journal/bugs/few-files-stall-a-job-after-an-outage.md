# With 48 files, a job never got back to speed after an outage

Found by a model that wrote none of the code, testing limits. Case: `few_files_stall_a_job_after_an_outage`.

**How it showed.** Ranks said that they had no file left, and 30 s brought 3 legs where 300 were due.

**Cause.** There were two. The soft limit was lowered onto the numbers in use, and a new socket needs one below it. And as the network healed, some channels took a detour. No connection lasted the 4 s after which the way back is tried, so each new one waited for a full relay.

**Fix.** The limit keeps eight numbers free, and rises again as sockets close. A channel that has got through directly against the advice tries the way back at once, and short-lived connections through a relay add up their time towards that.

**Test.** `the_limit_is_not_lowered_onto_the_numbers_in_use` in [closed_descriptors.rs](../../tests/suite/launch/closed_descriptors.rs), and `a_link_that_has_healed_is_taken_up_again_though_no_connection_is_on_its_detour` in [detours.rs](../../crates/transport/src/channel/tests/detours.rs).

**Cost.** None known.
