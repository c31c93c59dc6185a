# The communicator made after an outage failed for that outage

Found by a model that wrote none of the code, testing outages. Case: `new_comm_fails_for_the_outage_before_it`.

**How it showed.** Among 24 nodes, the first allreduce after a shrink blamed a healthy node for 7.2 s of silence.

**Cause.** A decision needs only its proposer to have heard everybody, so it overtook the heartbeats.

**Fix.** An agent [keeps a decision](../../crates/agent/src/held_news.rs) or a spare's welcome out of its view until it has heard the members, for at most 3 s. That covers every reader of the view, `MPI_Finalize` included.

**Test.** `no_rank_sees_the_decision_that_ends_an_outage_beside_the_silence_of_that_outage` in [votes.rs](../../crates/agent/src/tests/votes.rs).

**Cost.** An agreement that is decided while a member has been quiet for over 5 s returns up to 3 s later.

**Under heavy load** the case once failed again. At 63481701 that could not be repeated in 12 jobs with 48 outages (measured). Nine of the jobs ran three at a time on one core, so 72 ranks shared it: at a machine's load of 1,100, at the lowest priority beside six busy processes, and beside twenty.
By the code, it needs a member whose heartbeats stay away for 3 s after it has voted. That is [a healthy rank taken for paused](../../tests/known/starved_cores_fail_a_healthy_job), which is listed.
