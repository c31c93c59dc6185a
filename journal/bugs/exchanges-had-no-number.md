# A neighbourhood collective against any other hung

Case: `neighbourhood_call_against_allreduce_hangs`.

**How it showed.** One rank was in `MPI_Neighbor_allgather` and the rest in an allreduce. Nobody returned before the deadline.

**Cause.** An exchange had no place in the communicator's order of calls, so each rank took the others to be merely late.

**Fix.** An exchange takes a number like any collective, and a member remembers which of its numbers were exchanges. The rank in the
allreduce stalls and asks, as it always did, and the other now finds that the calls differ. An exchange's messages also carry five bits of
the number, so nonblocking calls in different orders do not match.

It remembers the last 1,024 runs of exchanges. To get past that, a program must leave the mismatched nonblocking call waiting, and complete 1,024
other collectives with exchanges between them before the question arrives.

**Test.** `an_extra_neighbourhood_collective_is_a_mismatch` in `tests/suite/collectives/mismatches.rs`, and `crates/sim/tests/sim/collectives/mismatches.rs`.

**Cost.** Up to 16 KiB for a communicator that alternates halos and other collectives. Calls' numbers in errors now count exchanges. Time not measured.

**Attacked.** A second reader looked for false mismatches with 4 and 5 real processes: a rank with no neighbours, empty exchanges, persistent calls started in different orders,
6,000 nonblocking calls at once, and late ranks. There were none, and every result was right.

**Five bits were too few.** A rank that started 32 nonblocking collectives in the place of 32 exchanges sent its 33rd call's block to a neighbour's first, which succeeded with it (simulated).
The tag had room to spare, and now carries 28 bits of the number. `an_exchange_never_takes_the_data_of_a_later_one` in `crates/sim/tests/sim/collectives/mismatches.rs` failed before. It changes the protocol, and no frame is longer.

**Who hears of a mismatch late.** A receiver compares each block's kind, number and length, so whoever succeeds has the exact data of that call (`an_exchange_that_succeeds_beside_a_mismatch_is_exact`).
But it may succeed though ranks further off disagree, or one that it only sends to. To know of the former it would have to wait for all, which these calls promise not to.
That is a known issue, with a test. For the latter an empty message back along each one-way edge would do. It was not tried: no data depends on it, and a source could no longer run ahead.

**The wider tag, attacked.** Four real processes in a chain made 20,000 nonblocking exchanges at once among barriers, and then 200,000 blocking ones, while one was late. Every result was right.
The tag has one more cost, which was read and not measured. It no longer fits 32 bits, so a tiny block that comes early takes an allocation of its own in place of a cell. Credit still bounds their number.
[Other short numbers](short-numbers.md) were looked for too.
