# Programs under valgrind

## The problem

Sites run their models' tests with `--error-exitcode`. On two nodes, a release build failed that with an empty program: memcheck saw unset bytes in each datagram's MAC.
[Two guesses](trial-of-sites.md#valgrind) had been made, and it was not known whether unset bytes really left the process.

## The MAC

`--track-origins` named only the frame of `NetworkSetup::open`. So we attached gdb through `vgdb`, and asked for the validity bits of all three inputs at each call of `gcm_ghash_avx`.
The key's table and the data were wholly set in all six calls. The running hash was set as the fourth began, and wholly unset as the fifth did.

For under 128 bytes, that routine copies `xmm0` to `xmm2` as it finds them, and later cancels the copies by an exclusive or. The result does not depend on them, but memcheck cannot see that.
They held whatever the caller had last copied, which in a release build had unset padding. So the MAC depended on no unset byte, and a draft build differed only by luck.

| Way | Verdict |
|---|---|
| Declare the key set | Tried before. The key was never the cause |
| Declare each MAC set, or ship a suppression | It would also hide a datagram with truly unset bytes |
| Clear the three registers before sealing and opening | Chosen. It takes three instructions and hides nothing, so the clean runs below show that no unset byte is sent |

## What real programs then showed

| Report | Cause | Mend |
|---|---|---|
| 73,728 bytes definitely lost | Only the kernel knew the signal stack, and only glibc the buffer of `stdout` | Their addresses are kept |
| A resilient model did not start: "You cannot run './model' directly" | The keeper compared its path with `stat("/proc/self/exe")`. That is valgrind's tool, which it then started | It opens that link instead, which valgrind answers with the program |
| A branch on an unset value in each Fortran call that gives a handle, such as `MPI_Cart_create` | The binding compared the new handle with the old value, so as not to write to a constant | An output starts as 0, which is no handle, and is never read |
| Reads of unset and freed bytes in each commit | The loop asks by `msync` whether an array is mapped, which memcheck takes for a read of whole pages | Reports are off for that call. `mincore` has no such report, but takes time for each page, and a check may ask in every call |

## Evidence

With a release build on the layout `2,1`, memcheck found no error and no definitely lost block in: a halo; seven kinds of call from 8 bytes to 2 MiB, with a window and a file;
the tidal model with checkpoints on disk; and the Fortran example in the resilient loop. `tests/run valgrind` repeats the models.
It is a trial and no test of CI, since which paths a job takes under valgrind depends on the load. The case in `tests/known` is gone, as it holds now.

## What is left

- About a dozen blocks of under 300 bytes are "possibly lost": a hash table points into the middle of its block. `--leak-check=full` counts those as errors, unless it is given `--errors-for-leak-kinds=definite`.
- The model is its keeper's child, so valgrind checks it only with `--trace-children=yes`.
- In a job that was failing, the keeper's forked child showed blocks of its parent's other threads as lost. Recoveries and libfabric were not run under valgrind.
