# Halos against their targets

## Fortran and Python
A halo with four neighbours, in us, three runs in turn on 16 cores of a busy machine. 4x4 is emulated on a kernel bridge. Shoal is 63481701; plain messages have not changed since.

| | Shoal | Peer | Speed, by medians |
|---|--:|--:|--:|
| `use mpi`, 1x16, 8 B | 3.3, 3.0, 4.0 | Intel MPI: 3.0, 3.1, 3.3 | 0.94 |
| 4 KiB | 9.1, 8.6, 8.4 | 9.7, 10.3, 9.8 | 1.13 |
| 4x4, 8 B | 42, 41, 46 | 42, 54, 49 | 1.18 |
| 4 KiB | 68, 64, 72 | 57, 60, 58 | 0.86 |
| mpi4py, 1x16, 8 B | 17.1, 15.3, 19.0 | Open MPI: 15.2, 18.4, 14.9 | 0.89 |
| 32 KiB | 47, 44, 49 | Intel MPI: 51, 52, 47 | 1.07 |
| 4x4, 8 B | 59, 68, 63 | Intel MPI: 60, 58, 61 | 0.95 |
| 32 KiB | 198, 230, 196 | 173, 172, 161 | 0.87 |

The target is 1.0 in every row, and **five of eight miss it**. The ratios are about those from C, so the bindings are no longer the cause.
Open MPI's wheel has no Fortran. Intel MPI's rows for mpi4py are from the series a minute earlier; in this one it took 57 to 129 and 183 to 200 on 4x4.
All use the same wheel of mpi4py, Shoal through MPICH's ABI. A first series gave Shoal 23 us for 8 bytes: it had the tests' mpi4py, which is built without optimisation.

## The budgets
[The tests](../tests/suite/messages/halo_budgets.rs) count one rank's exchange with four neighbours whose messages have come. Each takes the least of 200 exchanges, since scheduling can only add to one.

| | Inside a node | Between nodes | Budgets |
|---|--:|--:|--:|
| Instructions, 8 B | 9,083 | 21,718 by datagram, 31,500 by TCP | 10,500; 37,000 |
| Writes and mappings | 0 | 4 | 0; 4 |
| Copies of each message at each end, 16 KiB | 1 | 1 | 1; 1 |

8c0cde75 takes 10,873 inside a node, and fails. The count is above [8,470](request-path.md), partly since valgrind is so slow that the service thread takes the lock, which ends its bias. Only copies by `memcpy` are seen, and not those that sum or store round the cache.
Counting the median, or all system calls, would have depended on the load.
