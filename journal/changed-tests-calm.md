# Tests that changed with the rule for silent nodes

See [the design](stalled-machines.md). No limit, timing, workload or seed has changed.

| Test | Change | Why |
|---|---|---|
| `Job::wait` in the channels' tests/reach.rs | Reads `Reach::checks` in place of `is_cut_off` | `Checks::Failing` is the same condition under a new name |
| `damage_is_an_error_in_time_though_its_sender_pauses` | No longer expected to fail | The woken node says that it has been stuck since its pause |
| `an_error_is_in_time_though_a_node_pauses_behind_a_link_that_drops_large_packets` | The same | Its seed now has its last error after 9.0 s. Why was not traced |
| `a_vote_is_in_time_through_a_series_of_partitions` | The same | Its seed's vote now takes 29.8 s. That is close, and may be chance |
