# A survivor read on in its standard input

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** Rank 0 read its parameters in the pass. After another rank's crash it found none, and ended with its defaults and status 0. A second tester found the same.

**Cause.** The search for streams began at descriptor 3, and knew only regular files.

**Fix.** A file on descriptor 0 is parked like any other. A pipe that a pass may have read is replaced by the empty input of a spare, whose reads show. When the loop ends both are put back, since no commit would notice a false end after that.

**Test.** `a_survivor_cannot_read_on_in_its_standard_input` and `after_the_loop_a_stream_is_where_the_passes_have_left_it` in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** A model that takes commands from a pipe in its passes fails after a recovery.
