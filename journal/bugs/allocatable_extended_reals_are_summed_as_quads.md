# With `mpi_f08`, an allocatable array of `real(10)` was summed as `real(16)` again

Found by a model that wrote none of the code. 8e622f71 has it too, and b691b076 refused the call.

**How it showed.** The program's only reduction was of an allocatable `real(10)` as `MPI_REAL16`. The file also had a `real(16)` that MPI never saw. The sum was garbage, with status 0.

**Cause.** A whole allocatable buffer costs its file the C descriptors. The plug-in then marked the program with every kind that the file had, and with both marks the datatype was believed.

**Fix.** Those marks are deleted. The plug-in reads each operand's declared kind, and sends the file's calls of that procedure through [a stub](../../crates/mpi/fortran/plugin/src/stub.rs) that tells the library.
So other files, other procedures and variables that are no operands neither excuse a call nor cast doubt on it.

**Test.** `a_reduction_is_judged_by_the_kinds_that_its_own_file_gives_that_procedure`. Before the fix, its program got wrong sums of both kinds, with `mpif.h` and with `mpi_f08`.

**Cost.** Each reduction from Fortran reads and resets a thread-local byte, and one through a stub makes one more call. Neither was measured. A file with a stub is not optimised at link time, as a marked one was not.

[Three cases](wrong_format_of_16_bytes_goes_unseen.md) still go unseen.
