# The hint `filename` was not the given name

Found by a model that wrote none of the code, testing files.

**How it showed.** It was an absolute path.

**Cause.** The name was not kept.

**Fix.** It is.

**Test.** `a_file_keeps_its_given_name_and_a_representation_may_be_in_capitals` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
