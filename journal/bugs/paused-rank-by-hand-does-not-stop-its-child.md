# Open: in a recovery by hand, the child of a paused rank writes on

Cases: `paused_rank_by_hand_does_not_stop_its_child`.

**Found by** a model that wrote none of the code, testing [the gate by hand](../gate-by-hand.md).

**How it showed.** A stopped rank's script put leg 2 over the survivors' leg 5, with status 0.

**Cause.** By hand the warden is a thread of the rank, and is paused with it.

**Fix.** None yet. It must be a process, as under a keeper. A fork after `MPI_Init` would hold the rank's memory and the locks of its mappings, so it should be a program of its own, like the witness. That was not tried.

**Test.** [It is expected to fail](../../tests/known/paused_rank_by_hand_does_not_stop_its_child/run).
