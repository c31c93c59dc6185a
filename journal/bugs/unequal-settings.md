# Processes with different settings or builds worked together

Case: `unequal_algorithm_setting_wrong_sum`.

**How it showed.** With `SHOAL_ALGORITHM=tree` on one node of two, an allreduce returned a wrong sum with success, or hung.

**Cause.** Each process plans its own part of a call, and nothing checked that all plan alike. Two builds of one version, and
`Job::set_algorithm` on some ranks only, had the same effect. A `SHOAL_MACHINE` with another `crowding` on some nodes made them
pick other helpers for the measurements at start-up.

**Fix.** Rank 0 puts its terms with the job's secret, and every process compares its own before it meets any other
(`startup/terms.rs`): the build, and the four settings that must agree. One of those that differ prints both values. A build is named
by a hash of its sources. A launcher of another build does not stand in for a node's agent. `set_algorithm` is now a collective of
the world, which compares the names and changes that communicator alone. The helpers follow from the census.

**Test.** `tests/suite/collectives/mismatches.rs`: `a_setting_that_all_must_share_is_compared_at_start_up`,
`another_build_of_the_same_version_cannot_join`; `crates/sim/tests/sim/collectives/mismatches.rs` for `set_algorithm`.

**Cost.** The value under which the secret is put has another form. Time not measured. Builds whose sources differ only in a comment
are refused too. `set_algorithm` returns a `Result`, and no longer affects other communicators.

**Attacked.** A second reader started two programs with different arguments as one job, under `mpiexec` and Hydra, also with arguments of thousands of bytes that hold line breaks. None was refused.
The build's name depends on the sources' contents alone, not on their folder. Slurm was not tried.
With the comparison of builds taken out, its test failed.
