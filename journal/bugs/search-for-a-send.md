# Failing or cancelling very many sends took minutes

No case. A check of the promises found it.

**How it showed.** With 50,000 `MPI_Ineighbor_allgather` pending and a neighbour that finalized, the first error took over 60 s. So did cancelling 100,000 `MPI_Issend` (measured).

**Cause.** Each request's message was looked for among all that wait.

**Fix.** A request's slot notes the receiver and the number of its message. Each of the two now takes 0.4 s (measured).

**Test.** `half_a_million_sends_can_be_cancelled` in [requests.rs](../../tests/suite/requests.rs) and `very_many_exchanges_fail_when_a_neighbour_finalizes` in `crates/sim/tests/compounds.rs` run out of time without the fix.

**Cost.** 16 bytes for each request. Time not measured.

**Left open.** With real processes the second test met another bug: [200,000 exchanges are very slow to start](../../tests/known/very_many_exchanges_start_slowly/README.md).
