# SIGTERM ended idle spares though the program handled it

**Found by** the author of [the fix for other signals](handled-signal-killed-idle-spares.md).

**How it showed.** The ranks handled SIGTERM and went on. The spares died of it, and the next crash failed the job.

**Cause.** A spare is still inside `MPI_Init`, and has no handler yet.

**Fix.** At a request to end, an idle spare [asks](../../crates/shoal/src/progress/standby.rs) up to eight working ranks whether their program handles or ignores that signal. It obeys unless the first answer is yes.
A node that has joined is a launch of its own, so it always obeys.

**Test.** `an_idle_spare_obeys_sigterm_only_if_the_ranks_do` in [spares.rs](../../tests/suite/recovery/spares.rs) fails without the fix.

**Cost.** If no rank answers, a spare obeys 2 s late. A machine that has only spares outlives a SIGTERM that the program handles, as any other machine may.
A handler that has already reset itself, or a `sigwait`, is not seen.
