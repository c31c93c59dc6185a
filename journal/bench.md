# Judging the cost model

To know whether the model chose well, every rival has to be timed on the same call. A layout has about 25 calls and
up to a dozen candidates for each.

**One job, not one for each candidate.** `SHOAL_ALGORITHM` would need a launch for each, and would compare times taken
seconds apart. `shoal bench algorithms` changes the forced algorithm between batches instead. The candidates take
turns, five rounds over, and each is judged by its median batch. This was chosen by argument; the other way was not built.

**Batches.** Calls run back to back, each on buffers of its own, filled before and checked after. A barrier before
each call would add its own skew to calls that are no longer than it. A batch's length comes from the prediction,
because all ranks must agree on it. The price: when the prediction is far too low, the run is long.

**Does forcing work?** Emulated, 4x1 with 3 ms of latency, busy machine: the barriers of 1, 2, 2 and 4 hops took
3.2, 6.1, 7.6 and 13.1 ms.

**It needs a quiet machine.** Emulated, 6x4, with a load average in the hundreds on 32 cores: two runs found 10 and 11
of 25 choices within 10% of the best, and one 74 us barrier (predicted) took 1,211 us in one and 290 us in the other.
These figures say nothing of the model. The best of many noisy times is too low, so noise always counts against it.

**What the check does not see.** The data are whole numbers, so that any rank can work out a sum by itself. A sum in the
wrong order would pass here; the tests hold the order.

**`shoal explain`** needed no cheaper costing. Measured at 512x64 on the same busy machine, for 63 combinations of call
and placement: 10 to 20 ms, but 20 to 470 ms for ordered reductions, at worst on a random placement.
