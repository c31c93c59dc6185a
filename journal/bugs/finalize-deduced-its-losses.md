# `MPI_Finalize` overlooked lost messages

Cases: four named `finalize_hides_a_…`, `finalize_hides_sends_of_a_rank_lost_inside_it`, `last_rank_to_finalize_overlooks_a_refused_message`, `earlier_shrink_hides_a_later_lost_message`,
`finalize_drops_a_freed_wildcard_receive`, `failed_callback_in_finalize_has_status_0`, `detach_confirms_short_bsends_that_were_dropped`, `short_send_blocks_behind_buffered_sends`.

**Found by** a model that wrote none of the code, testing finalizing.

**How it showed.** Completed sends were lost with status 0: behind a long one, prefetched, refused, on a forgotten communicator, after an earlier shrink, or with a sender that died in the call.

**Cause.** A rank tried to deduce which messages a broken channel had lost, and succeeded if it found none.

**Fix.** That code is deleted. A rank fails if it has given up a peer since its last recovery, or a receive has failed for a lost one. It is not done while copies of its sends wait, or a freed wildcard receive may match.
A buffered send never completes on a second copy, and a callback's error reaches the launcher.

**Not kept.** Counting every broken channel failed a job that had only repeated an agree through an outage, so a silent peer that nothing needs does not count.
It also failed jobs that had only called collectives and had had their errors, so a peer that was never sent a message does not count either.
Waiting for acknowledgements was not built: they may take a second, and the receiver's failed call shows the loss anyway.

**Tests.** finalizing.rs in crates/sim/tests/sim and in tests/suite.

**Cost.** Ignoring a broken channel gives status 1, even if nothing was lost. A detach may wait for the receiver of short messages too.
