# SIGTERM to all launchers left the job waiting for spares

Cases: `sigterm_to_all_launchers_leaves_a_job_waiting`.

**Found by** a model that wrote none of the code.

**How it showed.** Two launchers that got the signal 0.55 to 0.9 s after the first stayed until the deadline.

**Cause.** The signal found no model, and the launcher dropped it since it had not heard of the loss.

**Fix.** A keeper whose order to end has found no model gives up the wait, unless a respawn may come. The launcher also heeds a recent order when it hears of a death.

**Test.** `an_order_to_end_that_finds_no_model_ends_the_wait_for_spares` in [saving.rs](../../tests/suite/recovery/saving.rs).

**Cost.** None.
