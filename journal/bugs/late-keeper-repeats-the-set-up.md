# A late keeper repeated the set-up

Found by a model that wrote none of the code. Cases: the four that begin `late_keeper`, `input_file_is_not_rewound_after_a_late_import` and `restarts_break_a_script_that_changes_its_folder`.

**How it showed.** With no fault, a second `rename` destroyed the last run's result, and a model read line 513 of a pipe as its first. A spare, and a job that resumed, emptied the series.

**Cause.** A keeper that takes over at the loop or at an import starts the program again, and nothing looked at what that had done by then. Naming `MPIX_Comm_agree` was enough to make a keeper late.

**Fix.** That call no longer does. With restarts, the launcher preloads the keeper into Python. Any other late keeper watches the second run, and refuses it before it repeats a change. See [the decision](../late-keepers.md).

**Test.** The first four tests of [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** Programs whose repeated part was harmless, such as one that opens a log first, are refused until they enter the keeper first.
