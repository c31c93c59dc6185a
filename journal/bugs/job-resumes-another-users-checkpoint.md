# A job went on from another user's checkpoint

Cases: `job_resumes_another_users_checkpoint`.

**Found by** a model that wrote none of the code.

**How it showed.** In a shared scratch folder the job printed 15297 for 300, with status 0.

**Cause.** Nothing asked who owns a run.

**Fix.** Another user's runs and files are never read, and bar a resume only if it has none of its own. Runs have mode 700.

**Test.** `checkpoints_belong_to_their_user` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** The first fix took a job's own runs for a stranger's on a mount that maps owners, as a tester found (`own_checkpoint_is_a_strangers_on_a_squashed_mount`). A new file now tells who the user is there.
