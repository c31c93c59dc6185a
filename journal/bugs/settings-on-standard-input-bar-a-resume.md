# Settings on standard input bar a resume from checkpoint 1

Found by a model that wrote none of the code.

**How it showed.** A model read its settings from standard input after its protects. A job that resumed from checkpoint 1 failed at its first commit. ddb33aa3 resumed.

**Cause.** At a first commit, [the check of the place](../same-input.md) cannot tell that from steps that have read one interval's records.

**Open:** [resume_refuses_settings_read_from_standard_input](../../tests/known/resume_refuses_settings_read_from_standard_input). No fix was built. To count only reads between two commits would bring back [a wrong answer](resume-reads-its-input-again.md) from checkpoint 1. The cure is to note the place at the first call that finds a counter changed. Until then, read the settings before the protects, or set `SHOAL_PROOF=off`.
