# Rank 0 kept buffers from measuring the links

Found by the suite, once, on a crowded machine.

**How it showed.** Rank 0 held 1,045 KiB after `MPI_Init`, where the test allows 1,024. In 40 runs it held 476 to 934 KiB, and the last release 233 to 692.

**Cause.** The copies from which frames are now sent stayed in the engine's pool. And the channels' pool was emptied before the last frames were acknowledged.

**Fix.** Both are emptied as start-up ends. In 80 runs rank 0 then held 247 to 708 KiB.

**Test.** `rank_0_keeps_no_buffers_from_measuring_the_links`, in [containers_and_limits.rs](../../tests/suite/launch/containers_and_limits.rs).

**Cost.** None was measured.
