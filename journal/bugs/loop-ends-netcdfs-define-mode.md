# The loop ended NetCDF's define mode unasked

Cases: `loop_ends_netcdfs_define_mode`.

**Found by** a model that wrote none of the code.

**How it showed.** With no fault, dry cells read as data, since the variable was filled before it had its `_FillValue`.

**Cause.** A flush called `nc_enddef` and `nc_redef`, and the first cannot be undone.

**Fix.** A classic file in define mode is refused. NetCDF-4 cannot be asked whether it is in that mode without leaving it, and leaves it by itself to write anything. It is still flushed, and NetCDF then refuses a late fill value or filter.

**Test.** `a_classic_file_in_define_mode_is_refused` in [histories.rs](../../tests/suite/recovery/histories.rs).

**Cost.** A model that commits in define mode must end that first.
