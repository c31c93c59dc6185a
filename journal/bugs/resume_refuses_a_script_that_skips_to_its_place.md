# A resume refuses a Python script that skips to its place in standard input

Found by a model that wrote none of the code. It is open.
A right resume is refused, with a false diagnosis. New for Python: ddb33aa3 is right. Akin to the known `resume_refuses_settings_read_from_standard_input`, but here the steps read, and the script does what the error advises.

**How it showed.** Every 25th step reads a line, and every 10th commits. The job fails at step 30. The resumed one skips its one line, needs none before step 40, and is told that it has "read standard input from its beginning again".

**Cause,** from reading the code. `place_in_input` makes Python's place exact, which arms `is_stuck` in `Place::is_ahead_of` (checkpoint/src/given.rs). That takes a place that has not moved for one interval for a rereading.

**Suggested mend,** not tried. Apply `is_stuck` only if the place has moved since the pass's first call that communicates, or make it a warning.

**Test.** [A known issue](../../tests/known/resume_refuses_a_script_that_skips_to_its_place/run). With `CONTROL=1`, every 5th step reads.
