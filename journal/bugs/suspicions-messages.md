# Suspicions about point to point

All were reproduced and fixed.

| Suspicion | Where it is described |
|---|---|
| A message waits behind a wildcard that has gone | [receives-that-missed-their-messages.md](receives-that-missed-their-messages.md) |
| Cancelling a send that `MPI_Mprobe` has matched waits for `MPI_Mrecv` | [cancelled-sends.md](cancelled-sends.md) |
| A failure during a cancellation leaves a gap | [cancelled-sends.md](cancelled-sends.md) |
| A left-out rank stores into a shared window | [shared-windows.md](shared-windows.md) |
| Calls that make no pass starve pending requests | Below |

The simulator did not assert that a request's buffer holds no payload for resending when the request ends. `Caller::finish` now
does, in every test. It trips if `Message::end` omits its release.

## Calls that make no pass

**How it showed.** A rank with 200 receives posted kept sending to itself. Its neighbour's 200 synchronous sends took 4.8 s (measured
once, on a busy machine).

**Cause.** Each call put the service thread off by 2 ms, and none needed a pass of its own.

**Fix.** A caller that has handed work over for 2 ms, with no pass by anybody, makes one.

**Test.** `calls_that_make_no_pass_do_not_starve_a_request` in `runtime/tests.rs`, which failed before the fix.

**Cost.** One store in each pass, and for such a caller one pass every 2 ms. Not measured.
