# Recovery went round for ever on a broken link, or failed with status 0

Cases: `recovery_loops_on_broken_link`, `recipe_loops_on_broken_link`, `fortran_recipe_fails_with_status_0`.

**How it showed.** With one link cut, the documented loop shrank to the same members again and again, in silence. In a job cut in halves,
the Fortran example printed nothing and exited with 0.

**Cause.** Agreements go round a broken link and data does not, and nothing counted the rounds. The examples took an error of a shrink
to mean that the others had gone on.

**Fix.** A shrink or a rebuild carries one more bit: whether a broken link has closed a group since the last. The
[fifth such round](../../crates/engine/src/comm/futility.rs) in a row that leaves nobody out fails on every member. Only the rounds
of one outage add up. A link that is known to be broken fails a group in 0.6 s, so the rounds are kept 8 s apart; otherwise
an outage of ten seconds would use them up. The examples print the error and fail. The Python one now votes on each batch, since a fault
in its recovery was fatal. The library does not evict an end of the link: that is a healthy node, and the program's to give up.

**Test.** [lasting_broken_link.rs](../../crates/sim/tests/sim/recovery/lasting_broken_link.rs), and `an_example_that_gives_up_says_why_and_fails` in [examples.rs](../../tests/suite/interface/examples.rs).

**Cost.** No new packets. A job that used to outlast an outage of over half a minute now gets an error, after which it may try again. A recovery
may come up to 8 s after the link is back.

**Attacked.** A second reader found that five separate outages gave the error to a program that never calls `MPIX_Comm_agree`, and that one which agrees on
something other than 0 in failed rounds never got it. A second bit now says whether the outage has ended: no member's frames have been stuck
since the last round, and the program has agreed on a success or has run for a minute. futility.rs tests both. A crash, a pause or a cut while a shrink
waits for its turn made that shrink last at most 14.5 s (simulated, 168 runs). The simulator's changed oracle is as strict as before: it allows
the new error only after four generations and a broken link, on all members alike.
