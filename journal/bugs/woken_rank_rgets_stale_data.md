# A rank that was left out got stale data from `MPI_Rget`

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** A paused rank woke after the others had shrunk. Its `MPI_Rget` and `MPI_Wait` on the old window succeeded.

**Cause.** The short way for a basic type in shared memory skipped the check of the window and of the rank's membership.

**Fix.** `MPI_Rget` and `MPI_Rput` end with that check on the short way too.

**Test.** `the_first_get_with_a_request_of_a_rank_that_was_left_out_fails`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** Such a call takes the engine's lock.
