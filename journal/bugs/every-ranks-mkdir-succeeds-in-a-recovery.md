# After a recovery, one `mkdir` succeeded on every rank

**Found by** a model that wrote none of the code.

**How it showed.** All ranks called `mkdir`, and the winner created the series exclusively. In a repeated set-up all won, and the job failed.

**Cause.** [The feigned `mkdir`](repeated-mkdir-fails.md) never asked which rank had made the folder.

**Fix.** That is undone: every call is real.

**Test.** None of its own. [The known issue's](../../tests/known/repeated_mkdir_fails) shows that a repeated `mkdir` fails.

**Cost.** In a repeated set-up no rank's `mkdir` of that folder succeeds, so a model must accept `EEXIST`.
