# Under PMIx, a second program read the first one's records

Cases: `second_program_under_pmix_reads_stale_records`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `mpirun sh -c './prepare && ./model'` failed with no fault.

**Cause.** PMIx keeps a job's keys, and the second program did not put all of them again.

**What failed.** A tag on each key, made from the secret, let the case pass. But three loops of 150 programs then all failed within 31 programs, with records that were missing
or lacked a rank. So a later program's fences do not seem to wait for every task.

**Fix.** `MPI_Init` refuses a second program, and says why. It looks before its first fence. When it looked after that, 3 runs of 954 on crowded cores hung, and now none of 1,281 did.

**Test.** `a_tasks_second_program_is_refused` in [pmix.rs](../../tests/suite/launch/pmix.rs).

**Cost.** Such scripts, which worked by chance, need one launch for each program.

## A second attempt at running them

This used small programs that call only PMIx, on four tasks. The case `later_program_under_pmix_still_fails` stays open.

| Tried | Under Open MPI 5.0.11 | Under Slurm 22.05 |
|---|---|---|
| New keys for each program | In all 7 loops, some fence returned before a task had entered it. In 3 of them every task had disconnected before any went on | 100 programs ran |
| No fences: wait for each task's key | 60 programs ran on one host. On two, a get had not returned after 8 s | A task did not find its own earlier keys, and so could not number its program |
| The same with `pmix.get.refresh` | A get had not returned after 8 s, on one host | Likewise |

So the early fence is the launcher's own bug.
