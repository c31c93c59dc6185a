# The plug-in refused valid scalar subscripts, and substrings of constants

Found by a model that wrote none of the code, testing Fortran. It was a regression: 8e622f71 compiles them.

**How it showed.** `u(1, merge(1, 2, any(wet)))` was called a vector subscript, and `'NESW'(i:i)` could not be read.

**Cause.** Few of the intrinsics that are not elemental were listed, and a string could have no range.

**Fix.** [The list](../../crates/mpi/fortran/plugin/src/intrinsic.rs) has the inquiries, reductions and transformations, matched by whole names.
So `transfer(i, i, 1)`, which makes an array of scalars, is now seen to be a vector.

**Test.** `a_subscript_that_is_made_of_arrays_is_refused_only_if_it_is_one`. Its file got 35 errors before. The matrix sends a `piece_of_a_literal`.
