# A trial of other compilers, MPICH's ABI and the exact sum

A model that wrote none of that code tried [the modules for other compilers](other-compilers.md), [MPICH's ABI](mpich-abi.md) and [the exact sum](exact-sum.md), with flang 19 and gfortran 12 on one busy machine.
The same model then wrote the two mends below, which no other has tried. The figures for speed are in those entries: both aims are missed in part.

## Records that were lost

A resilient model wrote a record in each of 200 steps, and committed in every tenth. Another rank was killed in step 105. Each job ended with status 0.

| The unit | With flang | Now |
|---|---|---|
| Opened in the loop, for direct access | Records 1 to 100 were lost | Right. So is stream access after a header from the set-up |
| The same, with `FLUSH` after each record | Right | Right |
| Opened before the loop, and written in sequence | Only records 101 to 200 were left | Refused |
| The same, with `FLUSH` | Only records 1 to 100 were left | Refused |

The manual said that a commit does not flush such units, but flushing did not help in the last row. [The mend](other-compilers.md#units-in-the-resilient-loop) is in standard Fortran.
After the mend, the first row was also right when CMake built it, and when the writer's node was killed and a spare took over.
With gfortran the first three were right. The last had five records twice, as it may when a model appends.

## Cells that stay wrong

| Cell | Why the library cannot refuse it |
|---|---|
| A vector subscript or an expression in a nonblocking send | flang's descriptors of `a(v)`, of `b + 1` and of an allocatable array of that size differ only in their addresses, and all three are on the heap |
| A vector subscript for a reduce's result | The same. A plain subroutine loses what it writes there too, under both compilers |
| A section with gaps in a nonblocking call of `mpif.h` | The call gets only the address of a copy, as a plain subroutine does. `MPI_SUBARRAYS_SUPPORTED` is false there |
| `-fdefault-real-8`, where CMake hides it from `mpifort` | A routine that calls `MPI_Type_size(MPI_REAL, ...)` compiles to the same bytes with and without the flag. Of nine such cells with `use mpi`, the six that move wide reals are refused, one is right, and `MPI_Type_size` and `MPI_Get_count` are wrong |

So they are listed as not promised. The compiler can tell the first: `flang -pedantic` warns that the argument is not definable, among warnings for right buffers.
`mpifort` could compile each file twice and search that text, but it would depend on one version's words, and CMake does not call `mpifort`. That was not built.

## mpi4py's binary wheel after a death

On the layout `2,1`, through `shoal mpich`, the lone rank killed itself. `Agree` and `Shrink` raised `MPIX_ERR_PROC_FAILED` on both survivors at once, as the first call or after a failed barrier. So did waits for `Iagree` and `Ishrink`.
`Revoke` raised `NotImplementedError`. Nothing hung, and with that rank stopped instead, `Agree` and `Shrink` raised after 7.5 s. `Get_failed` gave an empty group and `Ack_failed` 0, since the wheel answers those itself and never asks the library.

## valgrind

A halo of 20 steps in a release build gave right results and no invalid read or write, but was not clean. Only the first is mended.

| Layout | Report | Likely cause |
|---|---|---|
| One node | Two branches on unset values, in `Echoes::new` during `MPI_Init` | The payload of an empty `Option` in a flattened iterator |
| Two nodes | About 800 to 900 errors a rank, nearly all for unset bytes in `sendto`, at a datagram's byte 20 | That is where its MAC begins. The bytes come from the stack of `NetworkSetup::open`, perhaps by way of the cipher's key. This was not proved |
| Any, with `--leak-check=full` | 73,728 bytes definitely lost in two blocks, and up to 14 small ones possibly lost | Both are allocated once, as the library loads and in `MPI_Init` |

**An attempt on the MAC that failed.** We guessed at unused bits in the key's table, and declared the key initialised by a client request. A draft build was then free of that report, but a release build was not, so the request is gone again.
The next guess is a vector register that the cipher's assembly cancels against itself, which memcheck cannot see through. Declaring each MAC initialised would hide that, and was not tried. That guess [proved right](valgrind.md).

## Changed tests

The changes to the matrix of buffers apply only to other compilers, but for one: "not yet implemented" in any error text counted as uncompiled with gfortran too. It now does so only with other compilers.
The two new excuses for mpi4py's tests apply only where it takes the library for MPICH.

## A second model's trial

A model that wrote none of this code tried it as a user. One program of about 100 calls, built with MPICH 5.0.2's compiler, printed the same under MPICH and under `shoal mpich`, except that setting a status's count changes a source or tag that is invalid.
900 hard exact sums, with ties, subnormals, cancellation and overflow, matched rational arithmetic on 1 and 3 ranks, also with upward rounding, flushing to zero and traps. Odd host files, files of programs, variables and folders behaved under the stand-in for PBS.
It found that lines of heavy output from several nodes were cut there, and that `mpiexec` leaves its private folder if it is killed. It did not try other Fortran compilers, the recipes or LSF.
The agent had passed on whatever one read gave, and now sends whole lines. The folder is still left after SIGKILL.

## Not tried

Intel's and Cray's compilers, a resumed job under flang, the two wheels together, the recipes, and times on a quiet machine.
