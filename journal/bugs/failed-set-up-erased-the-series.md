# A set-up that ended its job erased the series, or lost its own message

Found by a model that wrote none of the code. Cases: `stop_in_a_resumed_set_up_erases_the_series`, `resumed_set_up_loses_its_error_message`.

**How it showed.** After a `STOP` for a missing input, the next job lacked all committed records.

**Cause.** Status 0 adopted all drafts, and any other dropped them.

**Fix.** Every ending puts the files back. What the set-up has written in their places stays as `NAME.set-up`.

**Test.** `a_job_that_ends_in_its_set_up_puts_the_files_back_and_keeps_what_that_has_said`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** None.
