# `Communicator::ship` dropped a block if a rank was listed twice

Found by a model that wrote none of the code, testing the real system.

**How it showed.** The first of two spaces kept its zeroes.

**Cause.** A later entry replaced an earlier one.

**Fix.** A rank's blocks are joined in the order of the list.

**Test.** `shipping` in [rust_api.rs](../../tests/programs/rust_api.rs).

**Cost.** None.
