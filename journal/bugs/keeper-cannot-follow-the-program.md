# A keeper missed a program's fork, and its settings

Found by a model that wrote none of the code. Cases: `fork_before_init_starts_keepers_without_end` and `keepers_ignore_the_programs_own_settings`.

**How it showed.** A model that forked before `MPI_Init` filled the node with keepers. One that set `SHOAL_JOIN_DIR` itself could take in no spare.

**Cause.** The child of a model is not kept, so it became a keeper in turn. And a keeper that takes over before `main` reads its settings then.

**Fix.** Both are refused at once, with the cure. To hand the link to the child would leave its files unwatched, since a fork's calls are let through.

**Test.** `what_a_keeper_cannot_follow_is_refused_at_once` in [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** Both programs ran under 534e97cc, and now need a wrapper.
