# `MPI_Win_complete` failed a target that had ended its epoch and was exiting

Found by a model that wrote none of the code, testing the fixes to windows and revocation.

**How it showed.** Targets left `main` after `MPI_Win_wait`, and an exit handler freed the window. The job failed with "a window in use".

**Cause.** An empty batch follows the signal that ends the epoch, to confirm it. Any batch closed the window of an exiting rank.

**Fix.** An empty batch touches no memory, so it is answered. A question from a search for lock cycles still closes such a window.

**Test.** `a_target_may_exit_as_soon_as_its_exposure_epoch_has_ended`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** None is known.
