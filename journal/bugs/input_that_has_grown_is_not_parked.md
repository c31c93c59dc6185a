# An input that another program had appended to was not parked

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A model that never set its place skipped five records after a recovery, with status 0.

**Cause.** Any change to a file that was open for writing too counted as the program's own.

**Fix.** A file that has grown counts as input while the program's place is within its old size.

**Test.** `an_input_that_another_program_appends_to_is_not_taken_for_output` in [streams.rs](../../tests/suite/streams.rs).

**Cost.** None. A place beyond the old size cannot be told from that of a log which several ranks append to, so such an input should be opened for reading only.
