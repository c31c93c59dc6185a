# Only rank 0's `file_perm` counted

Found by a model that wrote none of the code, testing files.

**How it showed.** A file that rank 1 wanted private could be read by all.

**Cause.** The file was made before the hints were compared.

**Fix.** The open's first allreduce finds the least.

**Test.** `a_new_file_gets_the_least_permissions_even_if_they_forbid_writing` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
