# external32 dropped a stride that was given in bytes

Found by a model that wrote none of the code, testing files.

**How it showed.** Two ranks interleaved longs with a resized type, and wrote over each other.

**Cause.** The layout in the file was guessed from the one in memory.

**Fix.** Each constructor runs a second time on its members' external layouts, if any differs. The guess and its refusal are deleted.

**Test.** `external32_keeps_a_stride_that_was_given_in_bytes` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** A type that holds longs, pairs or padded structs is built and kept twice.
