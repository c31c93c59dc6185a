# Respawned processes waited for a job whose ranks had all died

**Found by** `make status-rule`, in the times of its first whole run.

**How it showed.** All six ranks crashed under `--respawn`. In 2 jobs of 16 the new processes then applied until their deadline, which is ten minutes by default.

**Cause.** They know that a job has ended only if every node's port is closed. By reading, the launcher kept one open, to announce the last death to nobody.

**Fix.** If the job can have no other launcher, and only processes are left that it has not admitted, the launcher ends them.

**Test.** `nor_does_the_launcher_wait_for_one_once_all_members_have_died` in [spares.rs](../../tests/suite/recovery/spares.rs) fails without the fix.

**Cost.** With `--join-dir` or `--machines` the wait remains, since other nodes may be alive behind an outage.
