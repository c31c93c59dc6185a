# A commit refused safe programs with windows

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** Healthy jobs ended with "put a barrier in between".

**Cause.** Only a collective counted as a sign that the target had restored its array, and all windows counted as one.

**Fix.** A fence and a message from the target count too, and windows are told apart. A message that the target had sent before its restore is wrongly taken for such a sign.

**Test.** `an_access_after_a_message_or_a_fence_or_to_another_window_is_not_refused` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One load in each receive.
