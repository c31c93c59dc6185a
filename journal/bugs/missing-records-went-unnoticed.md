# Records that another program had taken were not missed

Found by a model that wrote none of the code. Cases: `shorter_output_is_resumed_with_a_hole`, `output_that_is_gone_is_not_missed`, `archived_log_bars_every_resume`.

**How it showed.** A job went on beside a shorter or missing series, and left zeroes. Yet an archived log barred every resume.

**Cause.** The check trusted times, and passed over files that it did not find.

**Fix.** A resume refuses an open series that has become shorter. Any other loss fails the commit at which the steps have written behind it. A file that is gone begins again.

**Test.** `records_that_another_program_has_taken_are_missed` and `a_log_that_was_archived_begins_again`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** A job is refused if its open log was rotated after its checkpoint, until that is moved away.
