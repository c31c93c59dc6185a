# A pointer to an array that `pack` had allocated moves the wrong elements

**Found by** the developer who mended [the same mistake for sections](section_of_a_packed_array_moves_one_element.md).

**How it shows.** A sum gives 2, 6 and a stray number for 2, 4, 6, with success.

**Cause.** gfortran never sets the array's `span`, and `move_alloc` and the pointer copy what had lain on the stack.

**Still open.** A `span` that is larger than an element looks like that of a pointer to a component, so no library can tell. Allocate the array before the assignment.

**Test.** [The case](../../tests/known/pointer_to_a_packed_array_moves_wrong_elements) is expected to fail.
