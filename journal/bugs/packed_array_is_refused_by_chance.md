# A local array that `pack` had allocated could end the job, by what had lain on the stack

Found by a model that wrote none of the code, testing Fortran. 8e622f71 has it too.

**How it showed.** A valid sum ended with "a buffer that points to a part of each element". With gfortran 12 it took a dummy `type(*)`, and with 16 only `-O0`.

**Cause.** gfortran [never sets that array's `span`](array_assigned_from_an_intrinsic_is_sent_as_its_first_element.md), and any span over the element's size was taken for that of a pointer to a component.

**Fix.** No element has a terabyte, so a span of that or more is ignored. That covers doubles, negative integers of 8 bytes and most addresses.

**Test.** `so_it_is_if_a_real_or_an_address_lay_where_its_descriptor_is`. Its program was refused before.

**Cost.** None.

**Still open.** A small number on the stack [still ends the job](../../tests/known/packed_array_is_refused_by_chance). With 16, the array has the span of a pointer to one of two doubles, whose address gfortran may get wrong.
So no library can tell them apart. To `allocate` the array first avoids it.
