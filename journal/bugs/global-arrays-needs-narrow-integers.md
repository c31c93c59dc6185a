# Global Arrays built only with `ENABLE_I8=OFF`

Found by building it. 8e622f71 has it too.

**How it showed.** With its default of `-fdefault-integer-8`, its tests did not compile, since `mpif.h` refuses that flag.

**Cause.** A call would read and write half of each integer, as it does with MPICH.

**Fix.** If a file does not compile under that flag, the plug-in tries an `mpif.h` with [the calls whose integers are all scalars](../../crates/mpi/fortran/generate/wide.rs), which convert them.
The file gets it if it names nothing that this lacks, and defines no module that could hand it on.

**Test.** `with_wide_integers_mpif_h_has_the_calls_whose_integers_are_scalars`, and `make solver-tests`.
