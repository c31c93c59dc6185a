# Coverage notes went to one misnamed file

Found by a model that wrote none of the code, testing Fortran. Case: `coverage_notes_go_to_one_misnamed_file`.

**How it showed.** `mpifort --coverage -c model.f90` wrote `-dumpbase-ext.gcno`.

**Cause.** The plug-in dropped every argument that equalled the source's name.

**Fix.** It drops only the first.

**Test.** `the_plug_in_leaves_the_names_of_gfortrans_other_outputs_alone` in [install.rs](../../tests/suite/interface/install.rs).
