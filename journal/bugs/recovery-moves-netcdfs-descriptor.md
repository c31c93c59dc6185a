# A recovery moved the descriptor of a classic NetCDF file

Cases: `recovery_moves_netcdfs_descriptor`.

**Found by** a model that wrote none of the code.

**How it showed.** Ten committed records held other values, with status 0.

**Cause.** NetCDF remembers where its descriptor stands, and skips a seek to that place.

**Fix.** Descriptors of files with a known format have no saved place.

**Test.** `a_recovery_leaves_netcdfs_descriptor_where_it_is` in [histories.rs](../../tests/suite/recovery/histories.rs).

**Cost.** None.
