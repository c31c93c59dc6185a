# A grandchild died of SIGSEGV if its parent had changed user and closed its descriptors

Found by a model that wrote none of the code, testing [the fix for children without descriptors](forked_child_crashes_without_a_free_file.md).

**How it showed.** A rank's child called `setuid` and `closefrom(3)`, and forked. The new process died as it stored in a shared window. The release 8e622f71 runs that right.

**Cause.** It must open the node's file to [list itself](child_of_a_left_out_rank_spoils_a_window.md). It had no descriptor of that, and might not open the rank's. So its windows were made read-only.

**Fix.** Such a process writes its pid and its time of birth in [a list in shared memory](../../crates/program/src/guest_book.rs). The survivors signal it only if `/proc` still shows that birth, and no `exec` since.

**Test.** `so_can_grandchildren_that_reach_none_of_the_ranks_descriptors` and the next, in `tests/suite/files_and_windows/one_sided_completion.rs`. Their jobs fail without the fix.

**Cost.** 512 bytes of shared memory for each rank. Beyond 63 such processes of one rank at a time, the next may still only read.
