# An undo log was public, and was applied to any file of its name

Cases: `refused_job_rolls_back_a_live_history`, `undo_log_shows_a_private_file`, `stale_undo_log_ruins_a_restored_history`, `hdf5_file_is_not_mended`, `held_rank_keeps_its_hdf5_lock`.

**Found by** a model that wrote none of the code.

**How it showed.** A job that was submitted twice cut the running job's history, just by reading it. A backup was overwritten with blocks of a later state. Others could read a private file's blocks. A file that no checkpoint listed was never mended, and a held writer's lock kept its spare out.

**Cause.** The log had only blocks, and whoever saw it applied it.

**Fix.** See [the design](../undo-logs.md). A recovery also turns HDF5's locks off.

**Test.** The first seven in [histories.rs](../../tests/suite/recovery/histories.rs).

**Cost.** Each log begins with one more record, and 16 reads of the file.
