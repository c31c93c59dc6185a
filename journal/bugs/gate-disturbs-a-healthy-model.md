# The gate disturbed a healthy model

Cases: `suspension_interrupts_a_kept_models_waits`, `forked_helper_hangs_on_a_stale_lease`.

**Found by** a model that wrote none of the code.

**How it showed.** After a suspension `poll` failed with EINTR. A forked child hung when it cancelled a thread.

**Cause.** Linux restarts no such wait after a handler. The child had the handler, and a lease that nobody renewed.

**Fix.** The waits of the C library are made again if only the gate has cut them short. The handler holds no forked child.

**Test.** `a_suspension_cuts_no_wait_short_and_holds_no_forked_helper` in [gate.rs](../../tests/suite/recovery/gate.rs).

**Cost.** One `getpid` for each such wait. A bare system call is still cut short. A tester found `thrd_sleep` missing from the first list.

Later cases: `suspension_cuts_short_thrd_sleep_by_hand`.
