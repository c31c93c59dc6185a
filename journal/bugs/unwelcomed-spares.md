# A spare that missed its welcome held up rebuilds and `MPI_Finalize`

Cases: `recruited_spare_hangs_in_rebuild`, `finalize_hangs_on_silent_spare`, and the simulator's seed 1000005024481.

**How it showed.** One of two spares joined, the old members died, and its next rebuild waited for the other for ever. After a rebuild took a spare that had gone silent, nobody left `MPI_Finalize`.

**Cause.** Only the old members sent welcomes. And a rank did not report that it was done while it welcomed anybody.

**Fix.** A spare that joins welcomes those that have not. A welcome to a silent spare goes on, but does not keep a rank from being done.

**Test.** In crates/sim/tests/sim/recovery/missed_news.rs, `a_spare_that_missed_its_welcome_gets_it_from_one_that_did_not` and `finalizing_does_not_wait_for_a_spare_that_fell_silent_as_it_was_taken`.

**Cost.** Nodes of spares send welcomes too, within the same budget for inquiries. Not measured.

**Attacked.** A second reader went through the change and ran its tests and cases again, and found nothing. No new variant was run.
