# `shoal status` misjudged a deadlock of wildcard receives

Case: `status_misjudges_a_wildcard_deadlock`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** It named a rank outside the communicator. With an idle spare it saw no deadlock.

**Cause.** A wildcard was taken to wait for every process of the job.

**Fix.** The tool asks the rank who might yet send.

**Test.** `a_wildcard_waits_only_for_the_members_of_its_communicator`, in `tests/suite/diagnosis/debugging.rs`. It fails without the fix.
