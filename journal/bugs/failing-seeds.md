# Seeds of the simulator that failed

Case: `failing_seeds`. All figures are simulated.

**How it showed.** Ten seeds had a late error, a false alarm or a call of over a minute. Two of 400 fresh ones with weather had failed, which looked like a regression.
It was none: at a254cca, all 4,000 from 2000101000000 on pass.

**Cause** and **Fix.** One was the library's fault, and the others were put down to the simulator. Two of those verdicts have [since been undone](../loosened-checks.md#the-simulator-as-a-whole).

| Seed | Cause | Fix |
|---|---|---|
| 6040096 | A revocation waited for the answer to the notice before it, and its node lost power 8 ms later | The agent pushes its own node's notice at once, if only one push is unanswered |
| 2000000031420 | The model's timers were exact. All 15 tries of a dial came within 4 ms of a burst of the agents' packets, and met a full queue of seven | A dial is repeated up to 32 ms late. The library [now spreads its own](spares-left-together.md) over 200 ms. The model runs none of the channels' code, so it needs its slack still: without it the seed fails as before |
| 2000000032318 | [A pause of the sender puts off the error of lasting damage](damage-behind-a-pause.md) | None: a mend was undone. The oracle excused the seed for a time, and no longer does |
| 2000000011748, 2000000013334, 2000000030243, 2000088000088 | Exact results after 60 to 72 s. Each has a tenth of its packets lost, connections that hold one frame, and tiny slabs. Hundreds of round trips in a row wait 200 ms for TCP. Nothing promises a speed | None. The oracle excused such seeds for a time. Those that still take over 60 s are now expected to fail |
| 2000000000250, 2000000034374, 2000088000335 | Not traced: they passed at a254cca already | |

Tracing them showed two more faults of the simulator. A connection with nothing left to send was reported as broken, if a needless copy of a packet timed out.
And soundings counted as frames in transit, which could excuse a call that had merely stalled.

**Test.** The seeds are in `crates/sim/tests/sim/failures/soak.rs`. A change to a protocol gives a seed another run, so the library's fault also has
`a_revocation_that_follows_another_notice_leaves_its_node_at_once`.

**Cost.** At most one more packet to each neighbour for a burst of notices, within `NEWS_RATE`.
