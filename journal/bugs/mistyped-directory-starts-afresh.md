# A resume with a mistyped directory emptied the earlier job's output

Cases: `mistyped_directory_starts_afresh`.

**Found by** a model that wrote none of the code.

**How it showed.** With `SHOAL_CHECKPOINT_DIR=saevd` the job printed a notice, started afresh, emptied the series, and ended with 0.

**Cause.** The first job of a chain has `SHOAL_RESUME=on` too, and finds just the same.

| Option | Why it lost, or won |
|---|---|
| Refuse a directory that is not there | It refuses the first job of every chain |
| Refuse if the set-up then empties any older file | It refuses `rm -r saved` and a second try |
| Look for checkpoints in the folders beside it | Members of an ensemble lie side by side, and only their images say which files are whose |
| **An output says where its checkpoints are** | Chosen, and the only one that was built |

**Fix.** A file that the set-up begins and the steps write gets [an extended attribute](../../crates/program/src/files/owner.rs). A job that was to resume, and has found nothing, fails before its set-up empties, removes or replaces such a file, if that other directory still has anything but [finished runs](forecast-cannot-read-the-spin-ups-result.md). A copy of the file is free, and so is a link to it. An `open` that may create but does not empty, as Fortran's default, counts only below the starting folder.

**Test.** `a_resume_with_a_mistyped_directory_leaves_the_series_alone` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** One system call for each such file. A new run with `on` and a new directory, which is meant to overwrite an unfinished one's output, cannot be told from a slip. It needs `off`, or the old output or checkpoints moved away.

**Still open.** [A command's calls](../../tests/known/mistyped_directory_lets_a_command_empty_the_series) are unseen, and some file systems, such as NFS 3, have no such attributes.
