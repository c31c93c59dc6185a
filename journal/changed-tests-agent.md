# Tests that changed with the agent's work on stalls

See [the design](six-seconds.md). No limit, timing, workload or seed has changed.

| Test | Change | Why |
|---|---|---|
| `a_rack_of_a_busy_job_outlives_a_cut_of_six_seconds` | No longer expected to fail | A partition dates from its latest heartbeat |
| `nor_to_one_of_its_whole_node` | The same | The far end takes the listing back |
| `also_if_its_nodes_are_further_out_of_step` | The same | A node that wakes listens for 3 s of its own running time |
| The agent's test drivers, and the engine's fuzz target | Read `view.bytes` | A view now also says whom it concerns |
| The planted bug `ageless-heartbeats` | Its patch follows the code | It plants the same bug |
| The oracle `nobody_hangs` | A stalled machine may keep the job's end from its idle spares, as any cut may | Only the new seeds have such faults |
| `every_promise_holds_while_machines_stall`, which is new | Two of its 300 seeds have become tests of their own, expected to fail | They show open bugs, which [the design](six-seconds.md#seeded-stalls) describes. Nothing is eased for the other 298 |
