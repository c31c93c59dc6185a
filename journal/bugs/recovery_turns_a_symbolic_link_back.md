# A recovery points `latest` back at the first snapshot

Found by a model that wrote none of the code. It is open.
A committed link is undone, with status 0. One crash. ddb33aa3 has it too; e3126895 mends only links that are missing.

**How it showed.** Each snapshot gets the symbolic link `latest`, the set-up's too. The last is of step 20, and committed. After a crash at step 27 the job ends with `latest -> state_00`. With later snapshots it is wrong until the next.

**Cause,** from reading the code. `lost_links` (program/src/files/manifest.rs) takes only names that are no link. `update_links` then forgets one whose target differs.

**Suggested mend,** not tried. In the job's own recovery, count a link as lost if its target is not the listed one, and replace it by symlink and rename.

**Test.** [A known issue](../../tests/known/recovery_turns_a_symbolic_link_back/run). With `CONTROL=1`, the set-up's snapshot makes no link.
