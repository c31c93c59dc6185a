# A rank that polled a window never heard of a silent member

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** A loop on `MPI_Fetch_and_op`, a flush and `MPI_Win_sync` still succeeded 25 s after its peer was paused or cut off.

**Cause.** Silence was looked for only in the ranks that a request waited for.

**Fix.** Every call that synchronizes or completes accesses fails the window if a member is silent. Watching only a rank that starts no requests would miss a spin lock on a third rank's part.

**Test.** `polling_a_window_notices_a_paused_member`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** A pause of over 7.2 s failed a window that others were using, even if none of them needed the paused rank. That was [mended later](idle_members_pause_ends_a_window_job.md).
