# A job went on from another user's checkpoint

Cases: `job_resumes_another_users_checkpoint`.

**Found by** a model that wrote none of the code.

**How it showed.** In a shared scratch folder the job printed 15297 for 300, with status 0.

**Cause.** Nothing asked who owns a run.

**Fix.** Another user's runs and files are never read, and bar a resume only if it has none of its own. Runs have mode 700.

**Test.** `checkpoints_belong_to_their_user` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** A file system that shows a user's files as another's, as NFS does for root, cannot be resumed from.
