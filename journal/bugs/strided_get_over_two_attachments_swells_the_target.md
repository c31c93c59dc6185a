# A strided get over two attachments swelled its target

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** A get of 61 MiB made the target grow by 308 MiB.

**Cause.** The target made a region for each run.

**Fix.** It selects all the runs of one attachment together.

**Test.** `a_strided_get_over_two_attachments_takes_no_memory_for_each_run`, in `tests/suite/files_and_windows/one_sided_completion.rs`.
