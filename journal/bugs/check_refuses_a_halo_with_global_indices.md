# The check refuses a plain halo if arrays have global indices

Found by a model that wrote none of the code. It is open.
A right model fails at its first crash. ddb33aa3 refuses it too, as it does any halo.

**How it showed.** Each rank has the whole array and works on its slab. The set-up exchanges halos after the protects. The job ends with "state that its checkpoints lack". So it does, by design, for a wall such as `u[0] = -u[1]`.

**Cause,** from reading the code. `SetUp::find_sources` rules out `offset == copy` on every rank, and not only on the one that gave the sample.

**Suggested mend,** not tried. Rule it out only on that rank.

**Test.** [A known issue](../../tests/known/check_refuses_a_halo_with_global_indices/run). With `CONTROL=1`, local indices.
