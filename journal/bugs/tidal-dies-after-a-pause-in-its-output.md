# The tidal model ended if a rank paused in its output

Found by a model that wrote none of the code, testing the resilient loop. Case: `tidal_dies_after_a_pause_in_its_output`.

**How it showed.** The next pass could not open the file.

**Cause.** The paused rank might still write to it.

**Fix.** The model deletes it first.

**Test.** `a_surviving_forecast_writes_a_new_file_that_no_paused_rank_has_open` in [tidal_model.rs](../../tests/suite/collectives/tidal_model.rs).

**Cost.** None known.
