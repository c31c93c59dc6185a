# Under PMIx, a second program read the first one's records

Cases: `second_program_under_pmix_reads_stale_records`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `mpirun sh -c './prepare && ./model'` failed with no fault.

**Cause.** PMIx keeps a job's keys, and the second program did not put all of them again.

**Fix.** Each key but the secret's ends with a tag that is made from the secret.

**Test.** `a_tasks_second_program_reads_nothing_of_its_first` in [pmix.rs](../../tests/suite/pmix.rs).
