# The report missed a rank that had finalized early

Found by [the audit](../../tests/audit/README.md), with seed 17013. 8e622f71 has it too.

**How it showed.** The report said "Some ranks are missing: 11", though all were healthy. That seed's job showed it in 5 runs of 19, with its cut at various times.

**Cause** (traced with gdb). Just before it finalized, rank 11 heard that another rank had done so. A rank expects nothing more from such a peer, so it did not wait for its neighbour in the tree that gathers the figures.

**Fix.** [The gathering](../../crates/shoal/src/diagnose/profiler/gather.rs) first forgets that of its neighbours.

**Test.** `nor_is_one_that_was_known_to_have_finalized` in [report.rs](../../tests/suite/diagnosis/report.rs). Its report lacked a rank without the fix. With it, the seed's job had a whole report in 17 runs of 17.

**Cost.** None.
