# An array that `pack` had allocated was summed wrongly through a dummy `type(*) :: x(:)`

Found by a model that wrote none of the code, testing Fortran with gfortran 12 and 16. It was a regression, never released.

**How it showed.** The sum gave 2, 2, 2, 2 for 2, 4, 6, 8, with success, if another buffer had got the file C descriptors.

**Cause.** Such a dummy takes its strides from the caller's `span`, which [was never set](section_of_a_packed_array_moves_one_element.md). The plug-in knew that only of an assumed rank.

**Fix.** No array of assumed type suits C descriptors.

**Test.** `so_it_is_through_a_dummy_of_assumed_type`. Its program got the wrong sum before.

**Cost.** A file with such a buffer keeps gfortran's descriptors, as at 8e622f71.
