# After one recovery, `MPI_Win_free` hid every later failure

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** A job shrank after a crash. A second crash, in a new window with the fatal handler, gave a partial sum and status 0.

**Cause.** One flag for the whole process said that a fault had been reported, and excused every later free.

**Fix.** Reported faults are counted. Only one that came after the window was made, and after the program last opened an epoch on it, excuses its free.

**Test.** `a_fault_from_before_a_window_was_made_does_not_excuse_its_failure`, in `tests/suite/files_and_windows/one_sided_completion.rs`.
