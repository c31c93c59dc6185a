# A late protect leaves a barrier open, which meets the deadline

Found by a model that wrote none of the code. It is open.
A right model fails after its first crash. It takes a commit interval longer than `SHOAL_DEADLINE` (1 h by default, 5 s here). New: ddb33aa3 is right.

**How it showed.** Rank 0 protects a mean just before it first needs it, at a commit. After a recovery the others start a hidden barrier at once, and rank 0 an interval later: "barrier #24 failed: rank 0 did not turn up within 5 s". The model has no window. With a shared one, each pass also stalls for 5 s (11 s against 1 s in all).

**Cause,** from reading the code. `Restoring::note` (checkpoint/src/windows.rs, e3126895) starts the barrier in every pass from a checkpoint, behind each rank's last array.

**Suggested mend,** not tried. Exempt that barrier from the deadline and its warning, or start it at the latest at a rank's first call that communicates. The proof's `readiness` barrier may need the same.

**Test.** [A known issue](../../tests/known/late_protect_meets_the_deadline_after_a_recovery/run). With `CONTROL=1`, rank 0 protects the mean in its set-up.
