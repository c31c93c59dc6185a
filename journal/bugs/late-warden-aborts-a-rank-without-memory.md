# A warden's thread that started late aborted a rank that had no memory left

**Found by** the suite. No release had it.

**How it showed.** A rank with a gate lowered its limit on memory just after `MPI_Init`, and ended with glibc's abort in place of Shoal's error: 38 runs of 150.

**Cause** (traced). The thread `shoal-warden` was still starting, and could not register its destructor.

**Fix.** `MPI_Init` waits for that thread as it does for the gate's, for up to 50 ms. Then 200 runs of 200 were right.

**Test.** `a_rank_that_runs_out_of_memory_names_the_limits_and_saves_its_output` in [containers_and_limits.rs](../../tests/suite/launch/containers_and_limits.rs).

**Cost.** One thread's start, in `MPI_Init`.
