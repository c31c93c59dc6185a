# Failing or cancelling very many sends took minutes

No case. A check of the promises found it.

**How it showed.** With 50,000 `MPI_Ineighbor_allgather` pending and a neighbour that finalized, the first error took over 60 s. So did cancelling 100,000 `MPI_Issend` (measured).

**Cause.** Each request's message was looked for among all that wait.

**Fix.** A request's slot notes the receiver and the number of its message. Each of the two now takes 0.4 s (measured).

**Test.** `half_a_million_sends_can_be_cancelled` in [requests.rs](../../tests/suite/messages/requests.rs) and `very_many_exchanges_fail_when_a_neighbour_finalizes` in `crates/sim/tests/sim/collectives/compound_requests.rs` run out of time without the fix.

**Cost.** 16 bytes for each request. Time not measured.

## Very many exchanges left the program no time

**How it showed.** Two ranks each started 200,000 `MPI_Ineighbor_allgather` that waited for a third. They were still starting them after two minutes (measured).

**Cause.** Each beat looks at every compound request. Once that took longer than the 0.1 s between beats, every call found a beat due.
Each exchange also looked for its receives among all: at every beat once any peer had left a group or it had waited for a minute, and when it failed.

**Fix.** With 10,000 requests pending, the next beat waits at least as long as the last one took. With fewer nothing changes, so a process that is starved of cores keeps its timers.
An exchange finds its receives by their patterns and serial numbers.

**Test.** `very_many_exchanges_fail_when_a_neighbour_finalizes` and the one after it in [requests.rs](../../tests/suite/messages/requests.rs) run out of time without the fix.

**Cost.** Beats still take up to half the time of such a process, and come up to half as often.

**Attacked.** The binary search is sound, since a receive is posted only by the call that gives it its serial number. A pause inside a beat puts off the next by at most 0.5 s more. Both were checked by reading.
The error for a stopped neighbour takes 7.3 s with 1,000 exchanges pending, 8.2 s with 200,000, 9.8 s with 600,000 and [12.6 s with a million](../../tests/known/a_million_exchanges_fail_late/README.md), which is too late (measured). The fix stays, since without it such a program does not get through starting them.
