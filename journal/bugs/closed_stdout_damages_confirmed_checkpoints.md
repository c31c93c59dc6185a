# A rank that had closed its standard output printed into its checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `closed_stdout_damages_confirmed_checkpoints`.

**How it showed.** Three of four files of a confirmed checkpoint were damaged.

**Cause.** The file got descriptor 1.

**Fix.** The files are opened through `above_standard`.

**Test.** `a_closed_standard_output_never_leads_into_a_checkpoint` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** Three more system calls for each file.
