# A forked child died of SIGSEGV if the rank had no free descriptor

Found by a model that wrote none of the code, testing the fixes to windows.

**How it showed.** A rank at its limit on open files forked a helper, which died as it stored in a shared window. So did a daemon after `closefrom(3); fork()`. The release 8e622f71 ran both right.

**Cause.** A child must open the node's file to [list itself](child_of_a_left_out_rank_spoils_a_window.md). If it could not, its windows were made read-only.

**Fix.** The child raises its soft limit for that one call. If no number is free below the hard limit either, it closes its own descriptor of the file. Without one, it opens the file by the rank's descriptor in `/proc`.

**Test.** `a_child_can_store_though_descriptors_are_closed_or_used_up` in `tests/suite/files_and_windows/one_sided_completion.rs`. Its job fails without the fix.
