# A mistyped resume still empties a series that is opened after the protects

Found by a model that wrote none of the code. It is open.
Confirmed records are lost. No fault but the typing. ddb33aa3 has it too.

**How it showed.** The model opens its series once it knows its step: `fopen("series", step ? "r+" : "w")`. A job fails at step 30. The next, with a mistyped directory, empties the 30 records. The right directory then refuses to resume, since the series has been cut.

**Cause,** from reading the code. `owner::mark` is only for `deeds.begun` (manifest.rs), and `check_free` runs only while `guard::is_in_set_up()` (calls.rs).

**Suggested mend,** not tried. Mark each new output, and check until the first commit, or for the whole first pass, in a job that `has_found_nothing`.

**Test.** [A known issue](../../tests/known/mistyped_resume_empties_a_series_opened_after_the_protects/run). With `CONTROL=1`, the first job, and the mistyped one, open it before the protects.
