# An array that `x = pack(...)` had allocated was sent as its first element

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** A sum gave 3, 3, 3 for 3, 5, 7, with success, in a file that had an unrelated `real(16)`.

**Cause.** Such a file got C descriptors. gfortran computes their strides from the array's `span`, which that assignment never sets. A file that got them for a pointer or a `c_ptr` had the same fault.

**Fix.** A whole allocatable array does not suit C descriptors, wherever it was assigned. And only a reduction whose own operands may be reals of 16 bytes asks for them.

**Cost.** A file with such a buffer keeps gfortran's descriptors, as in the last release. So a scalar `c_ptr`, or `cells%depth` in a nonblocking call, is refused there.

**Test.** `an_array_that_an_intrinsics_result_has_allocated_is_passed_whole`.
