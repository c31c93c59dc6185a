# SIGTERM did not end a node that was cut off

**How it showed.** A job has left out a node, and gets SIGTERM. Its ranks end, and the launcher waits until `SHOAL_OUTAGE_DEADLINE`.

**Cause.** That node's models are [held](../gate.md), so they cannot act on the signal. Their keepers leave it to the models, and go on asking for a quorum.

**Fix.** A keeper whose vote finds no quorum within a minute of SIGINT or SIGTERM gives up, as it would at the deadline: it kills its model, saves the checkpoint and ends.
Nor does it wait that minute out for a model that is held. The launcher could have killed the ranks that it knows to be left out, but the launcher of a machine that is cut off knows of none.

**Cost.** A model that takes SIGTERM for a mere warning ends if an outage comes in the same minute. Its checkpoint is on disk then.

**Tests.** `sigterm_ends_a_job_that_has_left_out_a_node_which_is_still_cut_off` in [moves.rs](../../tests/suite/recovery/moves.rs), and `sigterm_ends_keepers_that_lack_a_quorum_once_they_have_saved_the_checkpoint` in [saving.rs](../../tests/suite/recovery/saving.rs).
