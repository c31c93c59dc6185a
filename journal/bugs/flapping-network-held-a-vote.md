# A network that kept flapping held a rebuild for 31 s

Found by the simulator, with seed 9000910045490, in 100,000 fresh seeds.

**How it showed.** There were outages from 5 to 31 s, from 34 to 43 s and from 51 to 70 s. A rebuild that began just before the first healed returned only in the third.

**Cause.** A call failed only after 2 s on end without a quorum. The second outage gave just under that, and neither calm lasted the 7.2 s that must pass before an eviction. More such outages would have held the call for longer still.

**Fix.** An agreement's spells without a quorum add up. `SHOAL_OUTAGE_DEADLINE` still counts only the present one.

**Test.** `a_vote_ends_in_time_after_outages` in `crates/sim/tests/sim/failures/soak.rs`, which was an expected failure.

**Cost.** In a second outage, a call can return `MPIX_ERR_NO_QUORUM` up to 2 s sooner.
