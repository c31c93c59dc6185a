# An older message let a restore undo a one-sided access

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A counter in a window lost an addition after a recovery, with status 0.

**Cause.** Any message from the target counted as a sign that it had restored the window, even one that it had sent before.

**Fix.** Messages count only if no rank had sent one in the pass before it restored that window.

**Test.** `a_message_from_before_the_restore_does_not_allow_an_access` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** A program that sends both before and after such a restore needs a barrier.

An origin that protects nothing at that time was [a bug of its own](lone_restore_undoes_an_access.md).
