# A machine that woke after its job had finished ran on for ten minutes

**Found by** a model that wrote none of the code, testing launchers, spares and tools. Another found it as `rank_that_wakes_late_holds_a_finished_job`.

**How it showed.** One machine froze, a spare took its rank, and the job finished. The woken rank took that for an outage, and its launcher waited for it.

**Cause.** Of the ranks that a job had finished without, a launcher ended only spares and the victims of `--fault`.

**Fix.** After the same 30 s it ends any that has not finalized.

**Test.** `a_machine_that_wakes_after_its_job_has_finished_without_it_ends_with_success` in [joining.rs](../../tests/suite/recovery/joining.rs).
