# A transpose could starve for ever beside steps

Cases: `halos_starve_a_transpose_for_ever`, `slowest_rank_does_not_advance_a_transpose`.

**Found by** a model that wrote none of the code, testing the main job.

**How it showed.** A transpose of 0.07 s had hardly begun after 70 s of halos that filled the link. On one node, one of 0.02 s took 15 s if one rank was always the last.

**Cause.** Pacing gives bulk work only what the steps leave. Halos kept the link booked, and the slowest rank's wait ended at its first pass.

**Fix.** Bulk work has [a least share](../least-share.md).

**Test.** `a_transpose_ends_beside_halos_that_fill_the_link` and `a_transpose_ends_beside_a_rank_that_never_waits`, in virtual time. Without turns neither ends in 100 times its time alone.

**Cost.** Such steps lose up to a sixteenth of their rank's time.
