# Tests that changed with the keepers' circles

| Test | Change | Why |
|---|---|---|
| `a_variable_that_numbers_the_nodes_takes_one_entry_for_each`, in keeper/src/birth.rs | Replaced by `a_circle_is_small_and_is_on_many_nodes_however_ranks_are_placed` | It tested the runs of ranks, which are gone. It allowed 384 entries among 32,768 ranks, and only for a variable that numbers the nodes. The new one allows 64, for any variable |
| `a_spare_gets_the_lost_ranks_variables_and_keeps_those_of_its_host`, there too | It hands the difference over as an argument | The same values are asserted |
