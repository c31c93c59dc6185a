# A wrapper hid a crash after MPI_Finalize

Cases: `wrapper_hides_a_crash_after_finalize`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `./model | tee` crashed after finalizing, with status 0.

**Cause.** The launcher had only the wrapper's status.

**Fix.** At first the rank reported a failing exit or a fatal signal itself, which missed SIGKILL and `_exit`. Now the launcher asks the kernel, by a pidfd.
Before Linux 6.15 that cannot tell, so there the program must itself have said that it exits with 0.

**Test.** `a_wrapper_hides_no_failure_after_finalizing` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**Cost.** `./model || true` inside the launcher no longer gives 0. Nor, on those older kernels, does a wrapped program that ends by `_exit(0)` or `exec`.
