# A link that was broken for 40 s told every healthy rank that it was left out

Case: `shrink_fails_in_long_outage`, which was seeds 25006, 25016 and 25026 of the audit.

**How it showed.** One host lost all links but one for 40 s. The fifth shrink failed everywhere with `MPIX_ERR_PROC_FAILED`, and all ranks gave up
seconds before the links came back.

**Cause.** [The end of the loop of recoveries](recovery-loops.md) came after 24 s of patience, and with the class that tells a rank that it is left out.

**Fix.** The class is `MPI_ERR_OTHER`, as for a member that is late, and the call may be made again. The rounds are 8, 20 and 20 s apart, so an outage
of 48 s gives no error. That wait ends if a member fails or falls silent, so it does not add to the waits of a real recovery.

Some such error has to stay. Until a link comes back, it looks like one that never will. A shrink must return within 30 s and leave out no rank that can be reached,
so only an error can end the loop.

**Test.** The last two of [lasting_broken_link.rs](../../crates/sim/tests/sim/recovery/lasting_broken_link.rs), and `a_futile_shrink_does_not_read_as_being_left_out` in [error.rs](../../crates/mpi/src/error/mod.rs).

**Cost.** A loop on a link that never comes back ends 24 s later. A recovery may come up to 20 s after the link is back, where it was 8. No packet changes.

**Attacked.** Two things broke (simulated), and both are mended and tested in futility.rs. If one communicator was rebuilt twice on a broken link, the second rebuild counted as
futile, and its spare's count began at 0. So a later shrink failed for the old members and succeeded for the spare. A rebuild that takes spares is now never futile.
And a death did not end the wait for the link if an agreement had already counted it, as it has in the documented loop. That added up to 20 s to a real recovery.
