# A model's own timer left its finished run unfinished

Cases: `own_timer_leaves_a_finished_run_unfinished`.

**Found by** a model that wrote none of the code, testing [the wrapping of handlers](job-whose-models-were-signalled-counts-as-finished.md).

**How it showed.** A model with a POSIX timer on SIGUSR1 ended with 0, but its folder stayed `run-*`, and the next job was refused.

**Cause.** The wrapper took the timer's id for the signal's sender.

**Fix.** It ignores the codes `SI_TIMER`, `SI_ASYNCIO` and `SI_MESGQ`.

**Test.** `a_models_own_timer_is_no_warning` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** A model that stops short at its own timer counts as finished, as it does with `alarm` or `raise`.
