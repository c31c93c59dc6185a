# gfortran by another name had no checks

Found while reviewing the plug-in.

**How it showed.** With `SHOAL_FC=f95`, `mpifort` left out the flag that checks buffers.

**Cause.** It knew gfortran only by its name.

**Fix.** It asks a compiler of any other name for its version.

**Test.** `gfortran_gets_the_plug_in_by_any_name_and_no_other_compiler_does` in [install.rs](../../tests/suite/interface/install.rs).
