# A set-up that insisted on its `mkdir` could not recover

Cases: `repeated_mkdir_fails`.

**Found by** the study that preceded [the store](../set-ups-and-their-files.md). ddb33aa3 ran such a set-up on survivors.

**How it showed.** `os.mkdir("out")`, or a checked `mkdir` in C, ended the job at its first fault.

**Cause.** Only files are set aside, so the folder was still there.

**Fix.** The model's own `mkdir` returns 0 for a folder that was born during this job, if the store has files of it. Only a process's first such call does: an existing test, whose set-up demands that a second fails, caught a first version. It is the one call that is not real. But what it claims is true afterwards, and it skips nothing.
To move the folder away would pull it from under other ranks. To answer so for every folder would defeat programs that use an empty one as a mark or a lock.

**Test.** `a_repeated_set_up_may_insist_on_making_the_folder_of_its_output` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** If several ranks race to make the folder, all now win in a recovery.

**Still open.** [A command's `mkdir`](../../tests/known/repeated_mkdir_command_fails), a folder with no listed file yet, `link` and `symlink`, and a file system that keeps no time of birth.
