# Each queued write put the error off by 4.5 s

Found by a model that wrote none of the code, testing files.

**How it showed.** 1,000 nonblocking writes of a cut-off rank had no error after a minute.

**Cause.** Each waited for the lease anew.

**Fix.** A fault that ends one write also ends those that were queued by then.

**Test.** `writes_in_a_queue_all_fail_within_ten_seconds` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** They fail even if the outage ends a moment later.
