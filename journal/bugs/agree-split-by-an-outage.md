# An outage inside an agree costs the ranks that do not repeat it

Found by a model that wrote none of the code, testing recovery. It is open.

**How it shows.** An outage begins as an agree is decided. Some ranks get its result, and commit. The others get `MPIX_ERR_NO_QUORUM`. If they go straight on to a shrink, they fail for good.

**Why no fix is possible.** Whatever the protocol, the message that tells the last rank of the decision can be the first that is lost. That rank cannot tell this from a run in which nothing was decided, so it has four choices:

| It could | Which breaks |
|---|---|
| Return the result | Agreement, if nothing was decided and the others go on to decide otherwise |
| Wait for the network | The 30 s in which an agree must return |
| Return an error, and stay in the job | Exact results: its program goes back a step that the others have committed |
| Return an error, and leave the job unless the call is repeated | "An outage evicts nobody", for programs that do not repeat it |

Shoal does the last. To wait for most of the 30 s first was not built: it would only move the length of the outage that shows this from 9 s to under 30.

**Test.** `nor_one_that_goes_straight_on_to_a_shrink` in `crates/sim/tests/sim/recovery/outages.rs` is expected to fail. The test before it repeats the agree, as the manual's recipe does, and loses nobody. Nor did that recipe in 60 outages of real jobs.
