# Three right models could not run

Found by a model that wrote none of the code. Cases: `python_pool_hangs_after_the_import`, `python_commit_mistakes_a_variable_of_the_same_name` and `depend_on_reads_a_whole_file_into_memory`.

**How it showed.** A pool's workers died at the import, without end. A commit refused a local `heat` that had never been the protected array. A forcing of 4 GiB took as much memory.

**Cause.** The import started MPI in any process. A swap was told by a variable's name, in any scope. And the file was read whole before it was hashed.

**Fix.** The import does nothing in a model's child. Only scopes that have held the array count. The file is hashed piece by piece.

**Test.** The last two tests of [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** If a function returns an array, and its caller swaps that before the first commit, only the check of a recovery finds it.
