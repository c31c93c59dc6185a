# Bins, the adapter's arrays and valgrind's mends, read by one who wrote none of them

No wrong answer, hang or weakened test was found. The trials ran on a release build, on one core.

| Change | Trial | Result |
|---|---|---|
| [Bins](exact-sum.md#widely-spread-terms) | 240 sums of 512 to 24,000 terms on 1 and 3 ranks, against exact fractions. They had few distinct values or many, subnormal and greatest ones, cancelling halves, infinities and NaNs | All had the right bits, with AVX-512. The other two paths were not run |
| Fortran's output handles are not read | Null and special results, a longer array than is filled, a nonblocking duplicate, and a call that fails | Right, and what a call leaves alone stays |
| [The adapter's arrays](mpich-abi.md#a-second-try) | Waits for all and for some of 1 to 141 requests, so on the stack and on the heap | Right, and as before. A wait for all that succeeds also sets each `MPI_ERROR` to success, as it did |
| `I_MPI_JOB_TIMEOUT` | 1, 0 and a word | It ends the job, sets no limit, and is refused by name |

Only read: the mends for valgrind, and the preloading of the adapter. The recipes were not tried.

## Weak places

- Nothing in CI holds [the mends for valgrind](valgrind.md), or the preloading. Both have only a trial, and the known case is gone.
- Clearing three registers fits one version of one library's assembly. An update may bring the report back unseen, but no wrong result.
- The adapter is preloaded for a set-up's commands too. One that was built for the real MPICH then runs on Shoal. That was not tried.
- Two excuses for mpi4py's wheel now apply that never did, so that trial asks less than its code used to. It had never been run.
