# In Python, commits saved an array that the model had dropped

Found by a model that wrote none of the code, testing the resilient loop. Case: `python_commit_saves_an_array_that_the_model_has_dropped`.

**How it showed.** After `level = level + x`, a recovery went on with the values of step 0.

**Cause.** The module kept the old array alive.

**Fix.** `commit` refuses an array whose memory nothing else holds.

**Test.** `python_refuses_an_array_that_a_restore_would_not_bring_back` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One that is still held under another name cannot be told.
