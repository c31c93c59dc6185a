# After a requeue, the tools saw a node of the job's earlier life

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** `shoal status` called a healthy job silent, and `shoal suspend-timeouts` was refused.

**Cause.** The batch script removes only the ticket, and the tools believed the addresses of the earlier job's newcomers.

**Fix.** A job removes those as it writes its ticket.

**Test.** `a_job_forgets_the_nodes_that_had_joined_an_earlier_one` in [joining.rs](../../tests/suite/recovery/joining.rs).
