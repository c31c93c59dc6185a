# `shoal suspend-timeouts` suspended no deadline

Case: `suspension_leaves_deadlines_in_force`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A job failed at `SHOAL_DEADLINE` during a suspension.

**Cause.** Only the agent read the suspension. Nothing called `Engine::set_timeouts`.

**Fix.** Each tick of the engine does. The resilient loop's waits for spares, links and the disk ask the engine.

**Test.** `a_deadline_applies_only_once_a_suspension_has_ended`, in `tests/suite/diagnosis/debugging.rs`. It fails without the fix. The loop's waits have no test.
