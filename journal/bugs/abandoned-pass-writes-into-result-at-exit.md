# An abandoned pass's text was written into the result at exit

Found by a model that wrote none of the code, testing the resilient loop. Case: `abandoned_pass_writes_into_result_at_exit`.

**How it showed.** Six old lines followed the last step.

**Cause.** The jump left them in a stream's buffer.

**Fix.** Each rank writes out its streams and units, and all meet, before the next pass.

**Test.** `a_sample_of_crashes_leaves_the_output_exact` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** A barrier in each pass.
