# A wrapper hid a crash after MPI_Finalize

Cases: `wrapper_hides_a_crash_after_finalize`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `./model | tee` crashed after finalizing, with status 0.

**Cause.** The launcher had only the wrapper's status.

**Fix.** The rank reports a failing exit or a fatal signal itself. It cannot report SIGKILL or `_exit`.

**Test.** `a_wrapper_hides_no_failure_after_finalizing` in [exit_status.rs](../../tests/suite/exit_status.rs).

**Cost.** `./model || true` inside the launcher no longer gives 0.
