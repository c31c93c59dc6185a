# After gfortran 12, a section of an array that `pack` had allocated was sent as its first element

Found by a model that wrote none of the code, testing Fortran with gfortran 14 and 16. It was a regression, never released.

**How it showed.** After `wet = pack(depth, depth > 0)`, a sum of `wet(1:n)` gave 2, 2, 2, 2 for 2, 4, 6, 8, with success. Another buffer had got the file C descriptors.

**Cause.** That assignment [never sets the array's `span`](array_assigned_from_an_intrinsic_is_sent_as_its_first_element.md). gfortran 12 sets a section's afresh, but later versions copy it.

**Fix.** After gfortran 12, no section of an allocatable array suits C descriptors.

**The same mistake elsewhere.** A pointer copies it too, with gfortran 12 as well, and gave the same wrong sum. gfortran then gets even `p(2)` wrong.
A C descriptor whose elements overlap now ends the job. If the stray `span` is larger than an element, it looks like that of a pointer to a component, so no library can tell.

**Tests.** `after_gfortran_12_no_section_of_an_allocatable_array_gets_a_c_descriptor` failed without the fix, and the program of `a_pointer_to_such_an_array_is_right_or_refused` got the wrong sum.

**Cost.** After gfortran 12, a file with such a section keeps gfortran's descriptors, as at 8e622f71. So a scalar `c_ptr`, or `cells%depth` in a nonblocking call, is refused there.
A program that gave such a pointer only to MPI ran right at 8e622f71, and now [ends with the remedy](../../tests/known/pointer_to_a_packed_array_is_refused).
That stays open. A stride of 0 is also what `p => x(::2)` gives, and without C descriptors a pointer to a component would be refused instead.
