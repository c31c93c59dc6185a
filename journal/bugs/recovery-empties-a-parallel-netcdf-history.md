# A recovery emptied a parallel NetCDF history that the set-up had made

Cases: `recovery_empties_a_parallel_netcdf4_history`.

**Found by** a model that wrote none of the code.

**How it showed.** Confirmed records were lost after one crash.

**Cause.** NetCDF was made to open the kept file by `nc_open`, so each rank then wrote it as if it were alone.

**Fix.** The first protect refuses such a file, since its communicator cannot be asked for.

**Test.** `check_netcdf` in [the upstream suites](../../tests/upstream/suite.sh), which builds a parallel NetCDF. CI has none.

**Cost.** The model must close the file, and open it after the protects.

Later cases: `recovery_zeroes_pnetcdfs_count_of_records`.
