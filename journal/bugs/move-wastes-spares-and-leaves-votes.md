# A loss during a drain wasted the spares, and one after it left votes behind

Found by a model that wrote none of the code. Cases: `lost_node_in_a_drain_wastes_the_spares` and `preempted_node_keeps_its_vote`.

**How it showed.** A host was killed during its hand-over. Its two recruits exited, and the job ended for lack of spares. Another lost power once its ranks had moved, and 20 s later one more loss left a healthy job without a quorum.

**Cause.** A recruit cannot become idle again, and retired after any failed exchange. And a silent process is left out only when an agreement waits for it, which none did for the reserve.

**Fix.** After a loss the survivors repeat the exchange, and the recruits first take the lost ranks. As the reserve is dismissed, the keepers begin an agreement with it that nobody waits for.

**Test.** `the_recruits_of_a_move_take_the_ranks_of_a_node_that_is_lost_in_it` and `a_drained_node_that_freezes_loses_its_vote` in [moves.rs](../../tests/suite/recovery/moves.rs).

**Cost.** None measured. The recruits still retire if more ranks are lost than they can take, or if the exchange fails with no loss.
