# A recovery brings back a link that the steps have removed

Found by a model that wrote none of the code. It is open.
A wrong set of files, with status 0. One crash. New: ddb33aa3 is right.

**How it showed.** Step 5 makes the symbolic link `busy`, and step 25 removes it if it is there. After a crash at step 27, the repeated step 25 finds nothing to remove, and the commit of step 30 makes the link again, for good.

**Cause,** from reading the code. `Manifest::update_links` (e3126895) makes each listed link that was missing as the pass began. It cannot tell the set-up's removal from that of the lost pass's steps, or a user's.

**Suggested mend,** not tried. Count as lost only links that were there before the set-up ran, or put them back at the first protect.

**Test.** [A known issue](../../tests/known/removed_link_comes_back_after_a_recovery/run). With `CONTROL=1`, the removal does not look first.
