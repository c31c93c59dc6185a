# A handler that passed SIGTERM on left the job running

Cases: `chained_handler_swallows_sigterm`.

**Found by** a model that wrote none of the code, testing signals.

**How it showed.** A handler cleaned up, and then did what the earlier action would have done. The job ran on, and had status 0.

**Cause.** It saw Shoal's handler in place of the default, and called that. Shoal's returned, since other programs that call it mean to go on.

**Fix.** The library stands in for `sigaction` and `signal`, and shows the action that it replaced. To put that back puts Shoal's handler back.
Having the launcher ask for the output to be saved was rejected, since other launchers would then lose it.

**Test.** `a_handler_that_obeys_the_earlier_action_for_sigterm_ends_the_job` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**Cost.** Three more exported names. A program that loads the library with `dlopen` still sees the handler.
