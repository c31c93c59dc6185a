# A stripped Fortran library that never called MPI could hand on an `MPI_IN_PLACE` that was taken for data

Case: `stripped_library_hands_on_in_place`, which [an earlier fix](fortran-unlinked-library.md) had left for `mpif.h`.

**How it showed.** The library hid its symbols, and passed `MPI_IN_PLACE` to a routine of the program's. An allreduce in place succeeded with 0.

**Cause.** The library had its own copy of the common block, and nothing said where. Four zero bytes cannot be told from data.
`external`, a Cray pointer and a `DATA` statement had been tried in `mpif.h`, and gfortran refuses them all.

**Fix.** In `mpif.h`, `MPI_IN_PLACE` and `MPI_BOTTOM` are now Fortran pointers in their blocks, so a call passes the block's value and not its address.
Shoal [sets every copy that it knows of](../../crates/mpi/fortran/src/sentinel.rs). One that it does not know is null, which is never data: it is C's `MPI_BOTTOM`, and an error where
`MPI_IN_PLACE` was meant. A null buffer in a collective has all libraries examined, and is taken to be in place if one has such a copy, or hides its blocks and calls MPI.
That keeps the results that such libraries had. Static buffers no longer need to be refused.

Arrays cannot be pointers there, since each compiler describes those in its own way. So a zeroed array of statuses or weights ends the job if it lies in a library that may have unknown blocks.

**Test.** `no_constant_of_mpif_h_passes_for_data_even_from_a_stripped_library_that_calls_no_mpi` in [fortran.rs](../../tests/suite/interface/fortran.rs) fails without the fix.
So does `so_it_is_if_its_symbols_are_stripped_too`, which used to expect a refusal and now expects the right sum.

**Cost.** A comparison for each collective from Fortran; not measured. The first null buffer in one has the tables of symbols of the loaded libraries read.
Fortran must be compiled again: what used the modules no longer links.
A library that is hidden and linked without MPI gets [errors in a few calls](../../tests/known/hidden_in_place_is_refused/README.md), some of which worked. While one is loaded, a send buffer that
the program has forgotten to allocate is taken to be in place, where it was an error.

**Attacked.** A second reader compiled a library with the old `mpif.h`, hidden, stripped and linked without MPI. It used to be refused, and now got a sum of 0 with success. Nothing shows which header it had.
So it is refused again, but only for a static buffer that starts with four zero bytes where a collective allows `MPI_IN_PLACE`. That costs such a library an error for real zeroes, with the remedy.
`a_library_with_an_earlier_mpif_h_gets_the_sum_or_if_it_is_stripped_the_remedy` fails without it. An old one that calls no MPI still hands on a constant that passes for data, until it is compiled again.

Thirteen legal calls with null or empty buffers gave the right results beside nine builds of such a library. An unknown `MPI_IN_PLACE` gave the right result or an error in eight kinds of call.
A program with `mpif.h` in a module, under `SAVE` and in OpenMP regions compiled as before with 19 sets of flags. With `DEFAULT(FIRSTPRIVATE)` it now gets the right sum, where it got 0. `BLOCK DATA` refuses the header, as it did.

A third reader made twelve calls from seven builds of such a library, and got no wrong result. But the old `MPI_BOTTOM` of a stripped one passed for a buffer, and the rank crashed. It is now refused too,
if the datatype's data all lie beyond the library's variables; the test above has that case. And a rank other than the root was refused for receiving a scatter into static zeroes, where nothing may be in place.
`a_stripped_library_may_pass_static_zeroes_where_they_can_be_no_sentinel` failed before. The cost is a comparison for each buffer, and a second look for its library if its datatype is derived; not measured.
An old `MPI_BOTTOM` is still not seen in alltoallw, which has many datatypes, or if the library calls no MPI.

A fourth reader found that this refused valid calls: a static zero that stood for a buffer which is not used, with a count of 0 or away from the root of a gather or scatter, if the datatype's data began far enough in.
It also asked about a datatype that may be any number there. Such buffers are no longer checked. `a_stripped_library_may_pass_a_static_zero_for_a_buffer_that_is_not_used` was refused before.
As alltoallw's send buffer an old `MPI_BOTTOM` is refused, since it may be `MPI_IN_PLACE`.

A fifth reader went through the condition that is generated for each buffer, and ran nothing. No buffer that a call uses has lost its check, on an intercommunicator either.
Some that are not used still have it: those with an array of counts that are all 0, the send buffer of a reduction of nothing, and those of a message to or from `MPI_PROC_NULL`.
There a static zero of a stripped library is still refused, with the remedy, if the datatype's data all lie beyond the library's variables.

**A buffer that was never allocated.** Once any such library was loaded, every null send buffer was in place, the program's own too. Now Fortran's `MPI_Init` examines all libraries, so one that has its symbols never passes a null.
For the rest a null is in place only if the library is among the callers, which the unwinder tells. `a_hidden_library_does_not_make_the_programs_unallocated_buffer_pass_for_mpi_in_place` failed before.
The cost: `MPI_Init` reads the tables of symbols, and took 6.5 to 9.2 ms instead of 4.9 on one rank. An allreduce in place from a stripped library took 0.85 µs instead of 0.53 there (measured, three runs each).
And a library whose pointer was not set in time gets an error if the compiler has turned its call into a jump.

What is left is that library's own unallocated array. With `-O2 -flto -s`, gfortran 12 makes the same bytes of it as of the valid library that passes `MPI_IN_PLACE`, so no fix can tell them apart.
Refusing every null was tried. It failed the valid libraries of three tests, among them a plug-in that had only hidden its symbols. It was not kept: those have a right answer, and Fortran forbids the other program.

**An old `MPI_BOTTOM`** is now seen in every form of alltoallw, in calls of `mpi_f08`, and from a library that calls no MPI. For that the sign is sharper: the offset of the data must lead out of the library's variables, and be itself an address that is mapped.
A real buffer's offset hardly ever is, which also ends nearly all refusals of unused buffers. `the_mpi_bottom_of_an_earlier_mpif_h_passes_for_no_buffer_even_from_a_stripped_library_that_calls_no_mpi` crashed before.
The cost is a second look for the library of each buffer in those calls; not measured. In the two ways that are left, the library has the same bytes as one that passes a zero of its own as data.

**Attacked,** with nine sets of flags, five kinds of call and three orders of loading and starting, against the build before.
- A library that is optimised at link time in several parts has its pointer as a constant. Setting that crashed. It did so before at the first look at the library, and now came in every Fortran `MPI_Init`.
  Such a pointer is now left null, as one that was optimised away. The test is `a_pointer_to_mpi_in_place_that_cannot_be_written_is_left_alone`.
- With `-O2`, gfortran makes a jump of a routine's last call if that hands `MPI_IN_PLACE` on, or if the routine has seven arguments of its own. Such valid calls got the sum before, and now get the error with the remedy,
  unless the library's pointer was set at `MPI_Init`. That is kept, since an error is better than a wrong success, and [the known issue's test](../../tests/known/hidden_in_place_is_refused/README.md) has it.
- The same bytes prove that no fix is possible only with `-flto`. A library that has its symbols and is loaded late stays under suspicion even once its pointer is set, since it may have kept the null.

**Constant pointers, attacked.** A hidden library was built in 63 ways with `-flto`, over two linkers, three levels and three partitionings. The 45 with symbols gave right results for `MPI_IN_PLACE` and `MPI_BOTTOM`, and could ignore statuses.
The 18 stripped ones were refused for `MPI_STATUSES_IGNORE`, with the remedy. None crashed.

**The guesses are gone.** Three of them each let one program succeed with wrong data so that another, with the same bytes, could run: that a null is in place if a hidden library is
among the callers, that a library which calls no MPI has no `MPI_IN_PLACE`, and that an offset inside the library's variables is no address. "No fix is possible" was wrong, since both programs can be refused,
and the remedy is one flag at the link. So a null is never in place, and the walk of the stack is deleted. Five tests that demanded results from such libraries now demand the refusal.

**`external MPI_IN_PLACE` was tried again,** since a library cannot hide a name that it does not define. gfortran 12 then refuses a file that passes both it and data to one routine, unless it has `-fallow-argument-mismatch`,
and these libraries are the ones that are built without Shoal's flags. Any other name that an included file can declare is defined in each object, and so is hidden with the rest. The refusal stays.
