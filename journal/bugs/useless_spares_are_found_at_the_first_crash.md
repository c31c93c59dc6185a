# A job whose spares could replace nobody started without a word

**Found by** a model that wrote none of the code, testing spares.

**How it showed.** A wrapper gave each process a directory of its own. The first crash ended the job, which the last release had recovered.

**Cause.** Only a rebuild looked at which ranks differ from the spares.

**Fix.** Rank 0 says in `MPI_Init` if all do, and names `SHOAL_ROLE`. The job is not refused, since it runs right without a crash, and can shrink after one.

**Test.** `a_spare_takes_no_rank_of_another_folder_unless_both_have_one_role` in [spares.rs](../../tests/suite/recovery/spares.rs).
