# A model that moves or swaps a protected array is wrong after a recovery

Found by a model that wrote none of the code, testing the resilient loop. The program breaks a rule of the manual. What a commit can tell is refused there.

**Swapped pointers.** A model protects two time levels, and swaps its pointers to them at each step. No library can tell with these calls.
A valid model that chooses its level by the parity of its protected step makes the same calls, with the same addresses and the same bytes in them.
Both were run: they saved the same values at step 5, and after the same restore one ended on 3145728 and the other on 786432.

**`move_alloc`.** The commit saved a freed block. It now asks `malloc` for blocks of each array's size, and ends the job if one overlaps the array. That never blames a live array.
`a_commit_refuses_an_array_that_move_alloc_has_freed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs) was seen to fail without it. It costs up to 8 allocations for each array of at most 32 MiB, and was not timed.

It misses a block that `malloc` does not offer, above all one that has been allocated again. That is live memory at the protected address, just as in a valid model.
Standing in for `free` would not close the gap, since a model that rotates its time levels by `move_alloc` frees nothing.

**`matmul`.** A later tester found that gfortran 12 and 14 move the array in `level = matmul(layers, weights)`, against the standard. That was wrong after a fault, and is now refused even without one, unless the array is [followed](../moving-arrays.md).
`-finline-matmul-limit=0` avoids it, but `mpifort` does not add that, since it changes the results of programs that have no checkpoints: 236 of 400 elements in one product (measured).

**Since then** the calls have [safe forms](../moving-arrays.md), and [the proof of a recovery](../proof-of-recovery.md) refuses both models. The tests are in [proof.rs](../../tests/suite/recovery/proof.rs).
