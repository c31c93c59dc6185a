# A huge page passed for a leak in two tests

**How it showed.** With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which emulates for the heap a kernel that gives huge pages unasked, `churn` of [groups.c](../../tests/programs/groups.c) failed in 4 runs of 5.
It grew by up to 2.4 times its limit of 1.6 MB, and otherwise by a seventh of it. It has not failed where huge pages must be asked for.

**Cause.** The test was wrong. It takes resident memory for what the library holds, and one more byte of heap can make 2 MiB resident. `churn` of [communicators.c](../../tests/programs/communicators.c) has a limit below 2 MiB too.

**Fix.** Both turn huge pages off for their process before they warm up, as the test of a rank's 4 MiB does. Their limits and workloads are the same, and a leak shows as before.

**Test.** With that setting, the first then grew by at most 0.22 of its limit in 6 runs (measured).

**Cost.** None.

**Read** by somebody who did not write it: both are as strict, and so is `no_second_buffer` of [datatypes.c](../../tests/programs/datatypes.c). The library never asks for huge pages, so where they must be asked for, the call changes nothing.
