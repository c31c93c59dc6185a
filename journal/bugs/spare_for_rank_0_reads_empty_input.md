# The spare for rank 0 read an empty input

**Found by** a model that wrote none of the code, testing spares and launchers.

**How it showed.** After `./model < input` and a crash of rank 0, its spare broadcast the defaults. The result was 330 for 450, with status 0.

**Cause.** Spares had `/dev/null`, and a respawned rank 0 had what the first had left unread.

**Fix.** If the job may have an input, `shoal run` gives each spare an empty file in memory, whose time of access shows any attempt to read. The loop fails if a former spare that is rank 0 has made one. It looks before and after each pass, and at each commit. To give every spare the real input would be wrong for one that takes another rank, and impossible for a pipe.

That left other launchers and recovery by hand unchecked, and under Hydra the spare's read never returned. Now rank 0 says in start-up whether it may have an input, and the library gives the file to any spare that has none of its own. `MPI_Finalize` looks too.
Another such model, testing spares, found that `fclose(stdin)` hid the read. So the library keeps a descriptor of its own.

**Tests.** `nor_may_it_under_other_launchers` and `a_spare_that_is_rank_0_may_not_take_its_empty_input_for_the_jobs` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** Such a job fails and does not recover, even if a checkpoint would have restored the parameters. A pipe that is still open at the end of start-up counts as an input. A process that is respawned in rank 0's place no longer gets the rest of it.

**Limit.** Under other launchers nothing can show a read from before the library was loaded, as by a wrapper: `/dev/null` keeps no trace.
