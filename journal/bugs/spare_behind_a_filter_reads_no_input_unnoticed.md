# A spare that reads its missing input through a filter, before `MPI_Init`, is not noticed

**Found by** a model that wrote none of the code, testing spares.

**How it shows.** A spare for rank 0 takes its missing standard input for an empty one if it reads through a filter before `MPI_Init`, or if its wrapper reads under a launcher other than `shoal run`.

**Cause.** Only the filter or the wrapper has touched the missing input, and the library sees neither.

**Fix.** `shoal run` passes [its stand-in](spare_for_rank_0_reads_empty_input.md) on a second descriptor too, and rank 0 says whether its wrapper may have had the job's input. So any read shows, also by a wrapper that adds defaults to the input or copies it to a file.

**Test.** `a_spare_that_is_rank_0_may_not_take_its_empty_input_for_the_jobs` in [spares.rs](../../tests/suite/recovery/spares.rs). It was seen to fail without the fix.

**Cost.** A wrapper that reads the job's input and drops it, as `ssh` does, cannot be told from a filter. Its job now fails if rank 0 is replaced, unless it is launched with `< /dev/null`. A spare has two more descriptors, and the ticket one more byte.

**Still open** under other launchers ([test](../../tests/suite/recovery/keepers.rs)). There a spare's wrapper has `/dev/null` or an empty pipe, which keep no trace of a read, and it reads before any code of Shoal's runs.
So `DEPTH=$(cat) ./model` looks to the library just as `DEPTH=$(cat file) ./model` does, which is right. The only evidence left is that the ranks' variables differ, and [comparing those was tried](what-launchers-do-not-tell.md).

In the resilient loop, [the keeper](../keeper.md) has since mended what is called open here.
