# A handler that was copied to another signal crashed

Cases: `handler_copied_to_another_signal_crashes`.

**Found by** a model that wrote none of the code, testing [the wrapping of handlers](job-whose-models-were-signalled-counts-as-finished.md).

**How it showed.** After its protects a model gave SIGUSR1 the action of SIGTERM. At the signal it died of SIGSEGV, recovered, and ran on. A copy to SIGHUP did nothing.

**Cause.** The program had copied Shoal's one wrapper, which chose the handler by the signal's number. The next commit wrapped the wrapper, which then called itself.

**Fix.** There are four wrappers. Each stands for one handler, whatever the signal, and none is wrapped.
The other option was to show the program its own handler in `sigaction`. But a program that puts back what it saw would then remove the wrapper.

**Test.** `a_handler_that_is_copied_to_another_signal_runs` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** None is known.
