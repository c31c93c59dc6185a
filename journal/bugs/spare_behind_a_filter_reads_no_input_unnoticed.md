# A spare that reads its missing input through a filter, before `MPI_Init`, is not noticed

**Found by** a model that wrote none of the code, testing spares. It is open, and [its test](../../tests/known/spare_behind_a_filter_reads_no_input_unnoticed) is expected to fail.

**How it shows.** A spare for rank 0 takes its missing standard input for an empty one if it reads through a filter before `MPI_Init`, or if its wrapper reads under a launcher other than `shoal run`.

**Cause.** Only the filter or the wrapper has touched the missing input, and the library sees neither.

**Why it stays.** [The fix for direct reads](spare_for_rank_0_reads_empty_input.md) misses this, and no other was tried. `shoal run` could pass its stand-in on a second descriptor. Under other launchers `/dev/null` keeps no trace.
