# `MPI_Get_address` gave the address of a freed copy

Found by a model that wrote none of the code, testing Fortran. Case: `address_of_a_section_is_a_freed_copy`.

**How it showed.** Without an interface, a broadcast from `MPI_BOTTOM` then sent rubbish.

**Cause.** Only nonblocking calls were watched for copies.

**Fix.** Every call that keeps an address is.

**Test.** The cell `reversed/only/address/lto` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
