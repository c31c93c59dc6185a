# A rank that died of its own failed filter gave status 0

Found by a model that wrote none of the code, testing the launchers. Case: `own_filters_death_has_status_0`. A regression of 4b6b257f.

**How it showed.** After `MPI_Finalize`, a wrapped rank printed through `popen("gzip")` to a full disk. It died of SIGPIPE, and the job had status 0.

**Cause.** The excuse for `head` applied to whatever descriptors 1 and 2 were at the time.

**Fix.** It applies only to the streams that the process had when the library was loaded, or at start-up with the Rust API.

**Test.** `sigpipe_from_a_programs_own_filter_is_a_failure` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).

**Cost.** The job also fails if it was the wrapper's `head` that ended the program's own filter.
