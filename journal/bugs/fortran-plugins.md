# A second Fortran plug-in's `MPI_IN_PLACE` was taken for data

Case: `fortran_in_place_is_data_in_a_second_plugin`.

**How it showed.** In the second library that a program loaded, an allreduce in place succeeded with 0.

**Cause.** Each library had its own copy of the common blocks, and `libmpi_fortran` knew only the first's.

**Fix.** `libmpi_fortran` defines the blocks as data with a value, so GNU ld gives a library no copy. For linkers that still do, it joins the
global scope as it loads, and knows its own blocks as well as the first library's. Making that first library global instead would have let its
routines replace the second's.

**Test.** `mpi_in_place_is_known_in_every_library_that_is_loaded` in [fortran.rs](../../tests/suite/interface/fortran.rs).

**Cost.** A second comparison for each sentinel, not measured. The `MPI_` names become global once a Fortran library is loaded.

**Attacked.** A second reader got 0 for an allreduce in place from a library linked by gold with a version script, and from a second one with
`-Bsymbolic`. That has [a fix of its own](fortran-private-blocks.md).
