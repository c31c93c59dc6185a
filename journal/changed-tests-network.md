# Tests that changed with the survey and the table of rolls

| Test | Change | Why |
|---|---|---|
| `the_last_living_sharer_gives_a_segment_back`, in shoal/src/shm/tests.rs | A sharer now writes to the segment | It watched the page that attaching took, and attaching takes none now. The assertions are the same: memory is held until the last living sharer has gone, and no longer |
| `a_node_that_is_cut_off_from_the_start_is_named_in_time`, in tests/suite/launch/startup.rs | Ten nodes in place of five, with the same fault and assertions | It is about a node with which start-up exchanges no data, and of five all are now surveyed. The old job goes on as `a_cut_off_node_with_which_start_up_measures_is_named`. That holds no time, since its error gives the limit on silence and not a measurement. By hand it ended after 8 s |
