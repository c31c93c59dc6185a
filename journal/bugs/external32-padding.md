# external32 padded records as this machine does

Found by a model that wrote none of the code, testing files.

**How it showed.** A view of `MPI_DOUBLE_INT` had an extent of 16 for 12, so all records after the first were rubbish.

**Cause.** The native layout was kept whenever no value changed its size.

**Fix.** That of [the stride](external32-stride.md). The external layout is taken before a struct is padded.

**Test.** `external32_scales_extents_and_pads_nothing` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** Files that were written through such a view have the padding. The changelog says how to read them.
