# `shoal status` blamed idle spares

Case: `status_blames_idle_spares`.

**How it showed.** Six ranks were deadlocked in `MPI_Recv`, and the verdict said that the two spares had "been computing since start-up".

**Cause.** A spare's sleep in `MPI_Init` was not on record, and a process in no call counts as computing.

**Fix.** The sleep is recorded as a call of its own, and has a state of its own. The report of a failed job uses the same record, in place of a guess from the rank's number.

**Test.** `status::idle_spares_are_not_blamed_for_a_deadlock`.

**Cost.** None in speed. `shoal status --json` has one more state, `spare`.

**Attacked.** A second reader read it, and ran its test four times on two crowded cores. Nothing broke.
