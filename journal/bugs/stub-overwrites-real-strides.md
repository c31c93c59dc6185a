# gfortran's `a(::10)` was sent as if it were contiguous

Cases: `stride_of_ten_is_sent_as_contiguous`, `pointer_with_an_allocatables_name_loses_its_stride`, `section_through_a_procedure_pointer_loses_its_stride`, `mpi_procedure_handed_to_another_file_is_refused`.

**Found by** a model that wrote none of the code, testing Fortran.

**How it showed.** An allreduce of `heat(::10)` gave 1 2 3 4 5 for 1 11 21 31 41, with status 0. So did a pointer that had an allocatable's original name, and a call through a procedure pointer. `MPI_Ssend`, handed to another file, ended the job.

**Cause.** A stub overwrote the strides of what the plug-in took for a whole allocatable array. The plug-in read `::10` as `::1`, merged two declarations of one name, and judged only calls by name. It also chose descriptors file by file, though a procedure that is handed on is called in another.

**Fix.** The stub no longer trusts the plug-in. It replaces only strides that no section can have: shorter than an element, or of over a terabyte. Any others must be those of a contiguous array, or the job ends. So a misjudged buffer is refused, even in an object file of the last snapshot.
The three misjudgements are mended too, so that those programs run. A file that takes an MPI procedure's address, or declares anything with its interface, keeps gfortran's own descriptors.

We first meant to take the stub out. That would again have refused `floats%depth` in any file that also passes a whole allocatable array, which two releases run.

**Test.** `drawn_sections_arrive_as_the_compiler_copies_them` draws 80 routines from [a seed](../../tests/fortran/drawn.py). Before the fix, four were wrong, with each of the causes among them. `a_stub_that_has_misjudged_a_section_ends_the_job` holds the stub by itself.

**Cost.** A local array that `x = pack(...)` allocated can end the job in a file with C descriptors too, if the stack held a plausible stride. That [was so](../../tests/known/packed_array_is_refused_by_chance) in other files already. A file that hands a procedure on cannot give `cells%depth` to a nonblocking call.
