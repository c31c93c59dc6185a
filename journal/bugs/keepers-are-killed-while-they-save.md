# Keepers were killed while they saved

Cases: `launcher_kills_keepers_that_are_saving`, `hydra_kills_keepers_that_are_saving`.

**Found by** a model that wrote none of the code.

**How it showed.** With a sync of 8 s, the next job started from step 20 though 200 or more were confirmed.

**Cause.** The launcher's 5 s for logs held for keepers too. A keeper that obeyed a signal waited only for its own files, and Hydra kills the rest when one has left. The second case also sends Hydra SIGKILL after 5 s, by `timeout -k`, when all data is written but not synced.

**Fix.** A last call in place of SIGKILL, a vote before keepers leave, and the next job completes a rescue whose files are whole. See [saving](../saving-keepers.md).

**Test.** `the_launcher_kills_no_keeper_that_is_saving` in [saving.rs](../../tests/suite/recovery/saving.rs), `no_keeper_leaves_while_another_is_saving` there, and `a_rescue_that_was_killed_in_its_sync_is_completed_if_its_files_are_whole` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** A job with a stalled disk takes up to `SHOAL_DEADLINE` to end. One with a frozen keeper takes 5 s more.
