# On libfabric, MPI_Finalize hung on a paused rank

Found by a model that wrote none of the code, testing libfabric. Case: `finalize_waits_for_paused_peer_on_libfabric`.

**How it showed.** Ranks that had sent a paused rank their first message never returned.

**Cause.** A stream whose offer is unanswered refuses every write, but its receipt showed an open window. So the peer was neither paused nor broken.

**Fix.** That receipt shows a shut window. The new test then found a second cause: each look came just after a tick's query, which the peer's kernel had yet to acknowledge. A query now has 150 ms for that.

**Test.** `finalize_does_not_wait_for_a_paused_rank_to_answer_an_offer` in [libfabric.rs](../../tests/suite/messages/libfabric.rs).

**Cost.** None.
