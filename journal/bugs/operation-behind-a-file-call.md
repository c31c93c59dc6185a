# A user's operation hung behind a file call

Found by a model that wrote none of the code, testing files.

**How it showed.** Two ranks stayed blocked, with no fault.

**Cause.** Waiting for a file's thread slept outside the progress loop, and only the program's threads may run its operations.

**Fix.** It waits in the loop.

**Test.** `a_users_operation_runs_while_a_call_waits_for_a_files_thread` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
