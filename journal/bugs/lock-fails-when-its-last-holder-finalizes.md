# `MPI_Win_lock` failed because the last holder had unlocked and finalized

Cases: `lock_fails_when_its_last_holder_finalizes`.

**Found by** a model that wrote none of the code, testing windows.

**How it showed.** With no fault, about half of all jobs ended in which ranks of eight nodes held one lock in turn and finalized with the window unfreed.

**Cause.** A rank that waits for a lock on another node watches the holder between two tries. It took that rank's departure for a failure, though the lock was free by then.

**Fix.** It asks for the lock once more, and fails only if the same rank is still in the way. A failure of the window itself is still reported at once.

**Test.** `a_lock_is_granted_though_its_last_holder_has_unlocked_and_finalized` in [one_sided_completion.rs](../../tests/suite/files_and_windows/one_sided_completion.rs).

**Cost.** One round trip before that error.
