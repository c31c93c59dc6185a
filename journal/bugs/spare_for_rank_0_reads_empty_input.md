# The spare for rank 0 read an empty input

**Found by** a model that wrote none of the code, testing spares and launchers.

**How it showed.** After `./model < input` and a crash of rank 0, its spare broadcast the defaults. The result was 330 for 450, with status 0.

**Cause.** Spares had `/dev/null`, and a respawned rank 0 had what the first had left unread.

**Fix.** If the job may have an input, `shoal run` gives each spare an empty file in memory, whose time of access shows any attempt to read. The loop fails if a former spare that is rank 0 has made one. It looks before and after each pass, and at each commit. To give every spare the real input would be wrong for one that takes another rank, and impossible for a pipe.

**Test.** `a_spare_that_is_rank_0_may_not_take_its_empty_input_for_the_jobs` in [spares.rs](../../tests/suite/spares.rs).

**Cost.** Such a job fails and does not recover, even if a checkpoint would have restored the parameters. A launcher on another machine than rank 0's must assume that there is an input. A process that is respawned in rank 0's place no longer gets the rest of it.

**Still open.** Nothing is checked under other launchers or in a recovery by hand. Nor is a surviving rank 0 that reads its input again in a later pass.
