# A wait or test for all kept the error of a lost peer

**How it showed.** [A check of the promises](../promise-checks.md) lost one peer of a list of requests while another computed. `MPI_Testall` and `MPI_Request_get_status_all` said nothing until the live one had sent,
even where errors are fatal. Nor did `MPI_Waitall`, if 64 pending requests came before the failed one. They hung if the live rank waited for this one.
The reverse happened too: `MPI_Waitall` failed, though another thread was about to cancel it, if its first 64 requests were for ranks that had finalized.

**Cause.** The tests looked no further than the first pending request. The wait watches 64 at a time, and took those for the whole list.

**Fix.** The wait [reads through the rest](../../crates/engine/src/engine/stalls/long_lists.rs) every 0.1 s, and before it would give up on those that it watches.
A test reports a failure when [the wait would have returned](waitany-outlasts-a-finalized-peer.md), so that requests which end with it, as on a closed communicator, are still reported together. A fatal one it reports at once.
Its flag is then false, and it changes no request. If it freed the failed one, a loop that looks only at the code of its last test would see success. `left_pending` in deadlines.c, which expected it to be freed, now expects the error again.

That delay is a second, but 0.2 s after a silence or a broken link, since finding those can take 9.8 of the 10 s. A truncated receive does not count as a failure here.

**Tests.** [kept_errors.c](../../tests/programs/kept_errors.c) has a crash, a fatal crash, a deserter and a finalized peer behind 199 pending requests, which all hung without the fix, and the listener, which failed.

**Cost.** A test for all that says no reads its list once more. A wait for over 64 requests reads them up to ten times a second. Neither was measured on a quiet machine.
After an error from `MPI_Testall` a program must look at the flag before it reuses any buffer.

## Attacked

- 300 random jobs on three layouts had 2 to 301 sends and receives of 8 bytes to 1.5 MB, and a peer that crashed or finalized. Each buffer was made inaccessible as soon as its request had ended, or
  straight after a revocation. None was touched, no message was wrong, and every failed request gave its error to the call that completed it (measured).
- Fortran's sections with gaps, and mpi4py's `Sendrecv`, `Waitall` and `Testall`, held in four jobs each. The examples and the Rust API call neither `MPI_Waitall` nor `MPI_Testall`.
- mpi4py's lower-case `sendrecv` lost its rank in 4 of 4 jobs. It is an `MPI_Isend` and a receive, and drops the send's buffer if the receive fails. [The page on Python](../../docs/python.md) now says so.
- `MPI_Sendrecv` [kept copies without a bound](sendrecv-kept-its-error.md#copies-without-a-bound).
- From the code: the delay of a test for all counts from the first test that sees the failure, so a program that seldom tests hears of it one test later.

A second reader found the changed `left_pending` as strict. It pins every status and handle as before, still checks all the data, and now checks the code of the later wait too.
