# Some sums of `real(10)` as `real(16)`, or the reverse, cannot be told from right ones

Found by a model that wrote none of the code, testing Fortran. It is open, and [its test](../../tests/known/wrong_format_of_16_bytes_goes_unseen) is expected to fail. 8e622f71 has it too.

**How it shows.** The sum is garbage, with status 0.

**Why it stays.** gfortran's own descriptor has the size of a real, but not its kind.

| Case | What was tried or shown |
|---|---|
| A build without the plug-in | No library can tell. A routine that sums `real(K)` by the datatype of `MPI_Type_match_size` gives the same object file, byte for byte, for K = 10 and 16 (gfortran 12.2, `use mpi`, `-O0` and `-O2`) |
| A dummy `type(*)` in another file | One object file serves both kinds, and gets equal descriptors. [One sign](generic_sum_still_takes_extended_reals_for_quads.md) in the caller's file is used |
| One file without C descriptors gives both kinds to one procedure, and names a wrong datatype | [Stubs](allocatable_extended_reals_are_summed_as_quads.md) narrowed this from the whole program. A stub for each call was not built: the parse tree has no line numbers by which to find a call in the assembly |

The values cannot decide either. Every `real(16)` with a short mantissa, such as 1.5, is also a `real(10)` zero with stray padding.
To refuse all these calls would end every right sum of `real(16)` that is built in those ways.
