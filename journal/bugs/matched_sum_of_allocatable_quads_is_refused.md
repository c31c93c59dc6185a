# With `mpi_f08`, a right sum of an allocatable `real(16)` ends the job (a regression)

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/matched_sum_of_allocatable_quads_is_refused) is expected to fail. No fix has been tried.

**Symptom.** The program sums an allocatable `real(16)` by the datatype of `MPI_Type_match_size`. The file also has a `real(10)` that MPI never sees. The job ends with "an operand may have another format of 16 bytes".

**Promise.** P59 and P158. The changelog gives a step only for `mpif.h`.

**Cause** (read). Since ee517888, any whole allocatable buffer costs its file the C descriptors (`suits_c_descriptors`). `note_unseen_kinds` (fortran/plugin/src/tree.rs) then marks every kind that the file has, and the file also gets `matches_extended`. Either puts the datatype in doubt.

**Suggested fix.** Mark the declared kind of each operand where that is known, and let `matches_extended` count only if some operand's kind is not.

**Last release.** The sum is right there, and at b691b076.
