# A kill tore classic NetCDF, and parallel or static HDF5

Cases: `recovery_tears_a_classic_netcdf_history`, `kill_in_a_commit_ruins_an_uncompressed_parallel_history`.

**Found by** a model that wrote none of the code.

**How it showed.** Ten of 35 committed records were shifted, with status 0. A parallel history could no longer be read.

**Cause.** Only the writes of a shared libhdf5 were logged.

**Fix.** The log also covers a classic file while a second definition ends, an executable that has HDF5 linked in, and HDF5's writes through MPI. See [the design](../undo-logs.md).

**Test.** `a_classic_file_outlives_a_kill_as_its_records_are_moved` and the last in [histories.rs](../../tests/suite/recovery/histories.rs), and `a_killed_writers_hdf5_file_goes_back_to_its_last_flush` in [buffers.rs](../../tests/suite/recovery/buffers.rs).

**Cost.** A header that grows copies its file once more. In the loop, a write to parallel HDF5 first reads what it replaces, and `MPI_File_sync` has one more collective.
