# A job that resumed could not open or change its history

Cases: `resumed_set_up_cannot_open_its_netcdf4_history`, `resumed_set_up_cannot_write_to_its_history`.

**Found by** a model that wrote none of the code, testing the store.

**How it showed.** `nc_open` gave an HDF error. `nc_enddef` gave `EBADF`. Nothing was lost, and nothing said why.

**Cause.** HDF5 also looks at the name of a file that it has opened, and that was in the store. Any other output can only be read until the first protect.

**Fix.** An HDF5 file gets its name back as it is opened. The write is still refused, since a recovery would repeat it on the records, but the error names the file and the cure. That stays [a known issue](../../tests/known/resumed_set_up_cannot_edit_its_output). A C stream's own writes cannot be seen, and still get `EBADF`.

**Test.** The last two in [continued.rs](../../tests/suite/recovery/continued.rs).

**Cost.** In a set-up that runs again, each `write` makes one more system call.
