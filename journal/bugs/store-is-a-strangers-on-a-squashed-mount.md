# On a mount that maps owners, a repeated set-up emptied the series

**Found by** a model that did not write the store, looking for the cause of `own_checkpoint_is_a_strangers_on_a_squashed_mount` elsewhere. No release had it.

**How it showed.** With the run's folder on `bindfs --force-user=nobody`, as under NFS's `root_squash`, one lost node turned 30 committed records into zeroes. The next commit failed.

**Cause.** The store took its own new folder for another user's, and so set nothing aside.

**Fix.** The store and the checkpoints share one test of ownership, which asks whose a new file would be.

**Test.** `a_series_is_set_aside_on_a_mount_that_shows_another_owner` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** On such a mount, a file is made and removed for each look.
