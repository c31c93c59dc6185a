# An input that another program had appended to was not parked

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A model that never set its place skipped five records after a recovery, with status 0.

**Cause.** Any change to a file that was open for writing too counted as the program's own.

**Tried, and undone.** A file that had grown counted as input while the program's place was within its old size. That [damaged the files of valid programs](recovery_parks_a_stream_that_grew_its_own_file.md),
which is worse, since this model breaks a stated rule. An input that is opened for reading only is parked.

**Fix.** A sequential unit is [watched where it stands](unit_that_was_read_to_its_end_is_not_watched.md), which needs no guess. That page has the cost, and what is still open.

**Test.** `an_input_that_another_program_appends_to_is_not_taken_for_output` in [streams.rs](../../tests/suite/recovery/streams.rs), which was expected to fail until then.
