# A job resumed a checkpoint in which one of its arrays had no elements

Found by a model that wrote none of the code, testing the resilient loop. Case: `resume_accepts_an_array_that_was_empty`.

**How it showed.** A model was built again with four tracers for none. They started afresh in the middle of the run, with status 0.

**Cause.** The first call for a name that was saved empty counted as a move, which skips all checks.

**Fix.** If that call gives it elements, it counts as an array that the checkpoint lacks, which only the same build may name.

**Test.** `another_build_may_grow_an_array_that_was_saved_empty_but_not_restore_it` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Another build must first name such an array with a count of 0.

**The same build.** A reader of the code saw that an input file can do the same. An image now notes an array that has only ever been named empty, and no new job may first name that with elements.
One that has had elements may come back. The test is `an_array_that_has_always_been_empty_is_not_resumed_with_elements`.
