# MITgcm read an older run's global pickup in place of this run's tiles

Cases: `mitgcm_restarts_from_an_older_global_pickup`.

**Found by** a model that wrote none of the code, testing the hook's mends.

**How it showed.** A spin-up had left global pickups, and the run wrote tiles. After one crash the real model went on from the spin-up's state, with status 0.

**Cause.** The hook judged only this job's files, but the model prefers a global file of the same suffix. The hook even copied such a file to the numbered name.

**Fix.** It copies only this job's files, and moves all others of the chosen suffix to `restart.N`.

**Test.** `no_global_file_of_an_older_run_stays_beside_the_tiles_that_it_has_chosen` in [mitgcm_hook.rs](../../tests/suite/recovery/mitgcm_hook.rs).

**Cost.** None.
