# Making a communicator took twenty times as long as elsewhere

Cases: `making_a_communicator_is_twenty_times_slower`.

**Found by** a model that wrote none of the code.

**How it showed.** `MPI_Comm_split` and `MPI_Comm_free` took 110 us among two ranks of a node, and 8 to 10 with MPICH.

**Cause.** A communicator's shared segment began with a page that listed its sharers. Each member mapped that page to attach and again to detach, and the last punched a hole.
Where the soft limit on open files is the hard one, each of those also took a dozen system calls, to guard the descriptor against the program.

**Fix.** The lists lie in [a table](../../crates/shoal/src/shm/roll.rs) that stays mapped, and only a segment that somebody has mapped is punched out. The guard stays, and no segment is reused.
With over 2,048 segments on a node at once, the further ones have a page as before.

| Best of many, us, measured among two ranks on busy cores | Before | Now (a draft build) | MPICH 4.3.1 |
|---|--:|--:|--:|
| Split and free | 164 | 7.5 | 11 |
| Duplicate and free | 150 | 4.0 | 9.3 |
| Split, one allreduce, free | 216 | 65 | 16 |
| Split, four allreduces, free | 253 | 123 | 25 |

**Not mended.** The first two collectives of a communicator still map a page each. To avoid that, segments would have to be reused with their mappings and zeroed by hand.
That they never are is what keeps a late store of a rank that was left out away from another communicator.

**Tests.** `making_and_freeing_a_communicator_takes_no_shared_page` in [call_costs.rs](../../tests/suite/collectives/call_costs.rs), which counted 19,000 page faults and more for 2,000 communicators before.
A test in [shm/tests.rs](../../crates/shoal/src/shm/tests.rs) overfills the table.

**Cost.** A node of up to 64 ranks has a table of 64 KiB, of which only the pages in use exist.
