# A set-up that insisted on its `mkdir` could not recover

Cases: `repeated_mkdir_fails`.

**Found by** the study that preceded [the store](../set-ups-and-their-files.md). ddb33aa3 ran such a set-up on survivors.

**How it showed.** `os.mkdir("out")`, or a checked `mkdir` in C, ended the job at its first fault.

**Cause.** Only files are set aside, so the folder was still there.

**A fix that was undone.** The model's own `mkdir` returned 0 for a folder that was born during this job, if the store had files of it. Then [every rank won a race for the folder](every-ranks-mkdir-succeeds-in-a-recovery.md), so every call is real again, and that fix's test is gone.
To move the folder away would pull it from under other ranks. To answer so for every folder would defeat programs that use an empty one as a mark or a lock.

**Still open.** [The test](../../tests/known/repeated_mkdir_fails) is expected to fail. `link` and `symlink` fail likewise.
