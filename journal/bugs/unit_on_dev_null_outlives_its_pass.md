# A recovery left a unit on `/dev/null` open

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** All ranks but one opened their log on `/dev/null` in each pass. After a crash they died of "Cannot change STATUS parameter in OPEN statement".

**Cause.** A recovery looked for the pass's units only among regular files.

**Fix.** It also closes those on `/dev/null`. Other devices and named pipes stay open, since a close could lose data there.

**Test.** `a_recovery_closes_a_unit_on_the_null_device` in [streams.rs](../../tests/suite/recovery/streams.rs), whose job was seen to fail without the fix.

**Cost.** A model that opens such a unit only in its first pass must now open it in each, as for any file.
