# Tests that changed with the judging of links

All are in crates/transport/src/channel/tests. [calm-paths.md](calm-paths.md) has the design.

## Two timely reports that are now known issues

Both were in time because the other flows slowed down when asked. That is gone, and they keep their names and limits, but are expected to fail. What holds instead is less strict.

| Test, in full_links.rs | The healthy run that looks the same | What holds instead |
|---|---|---|
| `a_size_limit_is_reported_in_time_on_a_link_that_other_nodes_fill` | `nor_are_those_that_other_nodes_starve`. In both, the sender's handshakes meet a queue, the peer says that frames stream in, and no large packet of its own arrives | `it_is_reported_in_time_once_they_have_done_and_no_other_link_is`, on the same 8 seeds |
| `a_port_that_cannot_be_reached_is_reported_in_time_beside_a_full_link_to_its_node` | A queue that counts packets, and so drops connects too. [With real TCP](bugs/full-links.md), no connect of a healthy channel got through such a queue of 50. In both, the neighbours deliver and this channel hears nothing | `a_port_that_cannot_be_reached_is_reported_in_time_on_a_link_with_room_and_in_the_end_on_a_full_one` |

The second also asserted that flows had slowed down. Its port is now blocked for ten minutes and not one, to outlast the excuse.

## Tests of what was deleted

| Removed | Why |
|---|---|
| `nothing_yields_on_a_link_that_merely_loses_packets`, `flows_make_way_for_a_stalled_acknowledgement` | They only counted limits on rates |
| `flows_that_make_way_for_each_other_raise_no_alarm` | Without those limits it is the first two tests of its file |
| `so_it_is_if_they_make_no_way`, expected to fail | It is now the first test above |

The world's `has_pacing` went with them. No other test's seeds, workload or limits changed, but for this:

- `a_full_link_excuses_a_stall_only_for_so_long` allows 88.5 s, and not 28.5. The excuse was 20 s, and a deep queue had 60 s more of its own. Starved flows no longer get room, so they must outwait the others.
- `nor_is_the_slowest_on_which_shorter_waits_are_not_excused` is now `nor_is_one_whose_round_trip_takes_100_ms`. It had that figure from a constant.

`a_slow_node_is_not_left_out_while_many_ranks_connect_to_it`, in the simulator's soak.rs, is still expected to fail. Its false alarm now names a link, so it expects any error with no cause.

## Two more known issues

`nor_are_they_at_any_rate` is new, and runs the test before it at other rates.

`a_size_limit_is_reported_in_time_if_round_trips_take_a_second` is new, and expected to fail. No test had held that, but it was so. It looks like `nor_is_one_whose_round_trip_takes_over_a_second`, which was a false alarm and now passes.
