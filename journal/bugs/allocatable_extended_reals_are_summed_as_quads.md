# With `mpi_f08`, an allocatable array of `real(10)` is summed as `real(16)` again

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/allocatable_extended_reals_are_summed_as_quads) is expected to fail. No fix has been tried.

**Symptom.** The program's only reduction is of an allocatable `real(10)` as `MPI_REAL16`. The file also has a `real(16)` that MPI never sees. The sum is garbage, with status 0. With an array of fixed size (`CONTROL=1`) it is refused.

**Promise.** P145. docs/fortran.md excepts only a program that "reduces both" kinds.

**Cause** (read). Since ee517888, any whole allocatable buffer costs its file the C descriptors (`suits_c_descriptors`). `note_unseen_kinds` (fortran/plugin/src/tree.rs) then marks every kind that the file has, and with both marks the datatype is believed.

**Suggested fix.** Mark the declared kind of each operand where that is known. `has_plain_kind` already reads it.

**Last release.** Wrong there too. b691b076 refused it.
