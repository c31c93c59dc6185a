# Writes whose requests were freed passed a commit

Found by a model that wrote none of the code, testing the resilient loop. Case: `freed_write_slips_through_a_commit`.

**How it showed.** A crash then lost them, with status 0.

**Cause.** The commit saw only live handles.

**Fix.** It drains every file's queue, and fails if a write has.

**Test.** `a_commit_waits_for_writes_whose_requests_were_freed` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** The commit waits for them.
