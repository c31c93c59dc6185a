# A recovery overlooked a stream whose file had been renamed

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** Survivors read the wrong records, with status 0.

**Cause.** Streams were known by their path, size and date.

**Fix.** They are known by descriptor and inode. The size and date count only for one that is open for writing.

**Test.** That of [the rewinding](recovery-rewinds-a-stream.md), which renames its file.
