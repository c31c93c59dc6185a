# `MPI_Sizeof` ended the job in an object file of the last release

Found by a model that wrote none of the code, testing Fortran. Case: `old_objects_sizeof_ends_the_job`. It was a regression.

**How it showed.** A file with `use mpi` was compiled with 8e622f71 and linked with this version. Its valid `MPI_Sizeof` was refused as a call without an interface.

**Cause.** That release's modules pass a descriptor to `mpi_sizeof_`, which is also the name that bare data come to. `blocks.c` sent every such call to the refusal.

**Fix.** Whatever can make a bare call today leaves a mark: the plain `mpif.h`, the modules that are found without the plug-in, and a file in which the plug-in sees one.
A process with a mark is refused as before, whatever its data. In any other, the argument must be a well-formed descriptor. So an old binary's bare call, which got a piece of its data, is now refused too.

**Test.** `mpi_sizeof_works_in_an_object_of_the_last_release_if_it_had_an_interface` failed before. `todays_mpi_sizeof_without_an_interface_is_refused_whatever_its_data_look_like` holds the marks.

**Cost.** An old object is still refused beside a marked one. A file with a bare `MPI_Sizeof` is not optimised at link time.
