# Thousands of agreements at once stopped the agent, or ended the process

Cases: many_agreements_hang_the_agent, many_agreements_end_process.

**How it showed.** 22,400 open agreements on one node never returned, while pulse threads burnt two cores. With 12,000 in one process, it ended with an internal error.

**Cause.** Each agreement searched every report in each turn. Once a turn took over a second its holder was deposed, and so was every successor. And assertions bounded
a report at 256 KiB and the agent's state at 4 MiB, though their buffers can grow.

**Fix.** The reports are indexed once, when one is new. The lease doubles with each successor that commits nothing. The assertions are gone.

**Test.** `the_lease_grows_until_a_turn_is_committed` and `the_agent_goes_on_after_a_report_of_a_megabyte`, in `transport::control`. No test times the index.

**Cost.** If two holders in a row are stopped before their first turn, the third waits 2 s and not 1. The 22,400 now return in 1.7 s, and 12,000 among three nodes in 30.5 s,
which misses the promised 30 (both measured once, on five cores of a busy machine). Every turn still visits every open agreement, and every entry publishes the whole report.

**Attacked.** A second reader confirmed the changed test of the block: its report and state are larger than the old bounds. The load itself was not tried again.

## Why a queue is slow

Nothing in it is quadratic. A communicator's agreements run one after another, and the proposer's packets are rationed at `PROMPT_RATE` (2,000 a second).
Each takes a millisecond for every node but one, which is the time of two such packets (simulated):

| Nodes | Agreements at once | The last returns after |
|--:|--:|--:|
| 3 | 1,500 | 3.0 s |
| 3 | 12,000 | 24.0 s |
| 3 | 16,000 | 32.0 s |
| 4 | 12,000 | 36.0 s |
| 16 | 2,500 | 37.5 s |
| 64 | 600 | 37.7 s |

Real processes [took 24.0 s](../promise-checks.md) for the second row on cores of their own, so the rate explains all of that.

**Still open.** A higher rate only moves the bound. The mend is to decide a run of queued agreements in one ballot, which changes the agents' protocol and its proof. That was [done later](queued-agrees-were-late.md).
In `crates/sim/tests/sim/failures/many_communicators.rs`, `any_number_of_them_end_in_time` is expected to fail, and the test before it holds that the time grows only in proportion.
