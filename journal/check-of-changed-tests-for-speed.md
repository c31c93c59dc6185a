# A check of the changed tests

By a tester who wrote none of them, from the diff of e4099d4a and e6ef0b88. The tests were read, and not run.
Five are weaker, and the lists admit all five. No unlisted change weakens a test.

## Channels

| Test | As strict? |
|---|---|
| `a_size_limit_is_reported_in_time_on_a_link_that_other_nodes_fill` | **No.** It held the 10 s on 8 seeds, and is now expected to fail on one. Its stand-in starts the clock only when the other flows have ended, up to 2 minutes later. A promise that was kept is now broken |
| `a_port_that_cannot_be_reached_is_reported_in_time_beside_a_full_link_to_its_node` | **No.** 8 s became 88 s for the same workload. Only the new run with 1,000 bytes holds 8 s, and its link is not full. The stand-in's name says "once the link has room", but for the full link it asserts only the 88 s |
| `a_full_link_excuses_a_stall_only_for_so_long` | **No.** Its text is the same, but its limit grew by 60 s with `LONGEST_EXCUSE`. It and the test above will follow that constant again in silence. Give them a figure |
| `a_size_limit_is_reported_in_time_if_round_trips_take_a_second`, new and expected to fail | It replaces no test, but by the list's own word it records a report that used to be in time. It does bound the report at 20 s |
| `so_it_is_if_they_make_no_way`, removed | Yes. The first test above is now the same run |
| `flows_that_make_way_for_each_other_raise_no_alarm`, and `has_pacing` in the other tests | Yes. Flows that never slow down are the harder case |
| `nothing_yields_on_a_link_that_merely_loses_packets`, `flows_make_way_for_a_stalled_acknowledgement`, removed | Their subject is gone. They asserted nothing about reports or delivery times |
| `nor_is_one_whose_round_trip_takes_100_ms` | Yes. The same figures and seeds |

## Agent

| Test | As strict? |
|---|---|
| The three that are no longer expected to fail | Stricter |
| Drivers, fuzz target, `ageless-heartbeats` | Yes. The patch still drops the time of a suspension from the age |
| `nobody_hangs` | Yes, for all old kinds of seed. Only seeds with stalls are excused. In those that mix faults, a stall is recorded as a pause, so only the other half demands that 6 s do no harm |

## The one sleeper

| Test | As strict? |
|---|---|
| `a_few_ranks_to_a_core_stretch_nothing_...` | Yes |
| `among_dozens_to_a_core_...` | Yes, for what remains. The half that went compared two times that no longer exist |
| `another_thread_ends_a_sleep_on_the_doorbell_...` | Stricter on waking. **Weaker** on cost: no unit test now says that a thread that is awake is not rung |
| `sleepers` for `parked` | Yes |

## Network

| Test | As strict? |
|---|---|
| `the_last_living_sharer_gives_a_segment_back` | Yes |
| `a_node_that_is_cut_off_from_the_start_is_named_in_time` | Yes, for a node that is not surveyed. **No**, for the old job of five nodes: its 7 to 9 s are no longer held, and up to 120 s would pass. In jobs of up to 8 nodes every node is now of that kind |

## Changed, and not listed

| Test | As strict? |
|---|---|
| Some 20 tests of channels and of the simulator that are no longer expected to fail | Stricter |
| The keeper's test of circles in birth.rs | Yes. The same assertions, with the count worked out for each placement |
| Six cases in tests/known that were renamed and narrowed: `check_excuses_results_...`, `job_whose_models_were_signalled_...`, `mistyped_directory_...`, `repeated_mkdir_fails`, `resumed_script_reads_...` and `restore_races_...` | Each is still expected to fail, on a narrower trigger. The test programs have gained the old triggers |
| `command_empties_what_only_commands_write`, `second_outage_with_few_files`, new and expected to fail | They replace no passing test |
| littered.F90, single.f90, and the programs in tests/programs | They only gain cases |
| strangers.rs, the fuzz target `handshake` | Yes. A field is gone |
