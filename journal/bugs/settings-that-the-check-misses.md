# A recovery still reads the next run's settings, in four ways

Found by a model that wrote none of the code.

**How it showed.** The user prepared the next experiment, and a rank crashed. The job ended on 2180 for 1680, or the like, with status 0.

**Cause.** [The check of inputs](../same-input.md) compares only files that both passes open before their last protect.

**Fix, in part.** A fifth way is mended: an inherited file, as from `3< settings`, counts once the set-up has read in it. Its test is `so_is_one_whose_set_up_reads_an_inherited_file_that_has_changed` in [given.rs](../../tests/suite/recovery/given.rs). It costs a read of up to 1 MiB for each protected array.

**Open:** [recovery_still_reads_the_next_runs_settings](../../tests/known/recovery_still_reads_the_next_runs_settings). These cures were reasoned, and none was built.

| The file | What stands in the way |
|---|---|
| Appears | Models use such files as marks |
| Has gone, and is looked for first | A recovery may rightly skip a file, and the list has only checksums of paths |
| Is read by a command | Its reads are unseen |
| Is read just after the protects | That looks like the first step, which may read a file that is meant to change |
