# Records that the last release had written in external32 read as rubbish

Found by a model that wrote none of the code, testing the fixes to files.

**How it showed.** A view of a struct of a long and a double read values from the wrong bytes, with no error.

**Cause.** [An earlier fix](external32-stride.md) kept all displacements in bytes, so the record gained a hole where the long had shrunk.

**Fix.** A struct of mixed basic values, resized or not, that has no holes in memory is packed, as in that release. One of longs alone looks just like two ranks' interleaving. As a filetype it keeps its stride, and as an etype it is refused.

**Test.** `a_record_without_holes_gains_none_in_external32` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).
