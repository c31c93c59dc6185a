# The hook for MITgcm took a comment for a setting

Cases: `mitgcm_hook_reads_comments_as_settings`.

**Found by** a model that wrote none of the code, testing restarts.

**How it showed.** With `nTimeSteps=45, ! for a test, nTimeSteps=35`, a restarted run ended at step 35, with status 0.

**Cause.** The hook searched the text for `name=number`. So it also read strings and notes between groups, and took `dTtracerLev=15*1200.` for a step of 15 s.

**Fix.** It splits the namelists into assignments once, and both reads and edits by those. A value that it cannot read fails the job.

**Test.** `it_reads_only_what_the_model_reads` in [mitgcm_hook.rs](../../tests/suite/recovery/mitgcm_hook.rs).

**Cost.** None.
