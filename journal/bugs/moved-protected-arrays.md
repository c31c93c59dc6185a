# A model that moves or swaps a protected array is wrong after a recovery

Found by a model that wrote none of the code, testing the resilient loop. Both are open. The program breaks a rule of the manual.

**Swapped pointers.** A model protects two time levels, and swaps its pointers to them at each step. No library can tell with these calls.
A valid model that chooses its level by the parity of its protected step makes the same calls, with the same addresses and the same bytes in them.

**`move_alloc`.** The commit saves a freed block. The allocator may have handed that out again, so nothing in memory shows it.
Standing in for `free` would, but was not tried: it puts the library into every allocation of the process, and fails where the library is loaded late.

**Tests.** [swapped_protected_arrays_restore_wrongly](../../tests/known/swapped_protected_arrays_restore_wrongly) and
[commit_saves_a_reallocated_array_from_freed_memory](../../tests/known/commit_saves_a_reallocated_array_from_freed_memory), which are expected to fail.
