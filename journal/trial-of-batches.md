# A trial of batches, loans and messages that go with their RTS

A model that wrote none of that code read the changes behind [batches](batches.md), [credit by need](credit-by-need.md) and [long messages between nodes](with-the-rts.md), and tried them from C.
**It found no wrong answer, loss or hang.** The jobs had 2 to 12 ranks on emulated nodes of one busy machine, and most lasted 4 to 8 s. Every received byte was checked. The programs were not kept.

## What was tried

| Weak place | Trial | Result |
|---|---|---|
| A held send that counts as complete | After a habit of 8 sends, a rank starts 5, completes them in one of 19 ways, and stops itself. The ways include every wait, test and `MPI_Request_get_status`, persistent and buffered sends. With and without `MPI_THREAD_MULTIPLE` | All had left. With no completing call, 6 of 6 had not, so the trial does see held sends |
| The alarm | The rank spins outside the library until its peer has all 5 | 100 of 100 |
| Order | Random traffic between all pairs: 0 bytes to 1 MiB around each limit, floods of up to 1,200, standard, synchronous and persistent sends, cancels and truncation. Receives were posted first, by tag in reverse, by wildcard or after probes. Senders overwrote each buffer at completion | 2.7 million messages in this row and the next, all right |
| The same under faults | Resets every 130 ms, damage, 2% loss, cuts, black holes, a pause, three threads, an MTU of 1,500 and 9,000, and `ofi:tcp`. A killed rank gave its peers an error | All right |
| Several records in a datagram | Halos of 1 to 12 fields alone, with up to 3% loss, resets, damage and detours | 1.6 million messages, all right |
| A resend from a buffer that is gone | Sends of 128 to about 520 KiB, some strided, were unmapped at completion, with a reset every 37 ms. Sends of up to about 265 KiB were unmapped after a cancel, a revoke or `MPI_Sendrecv_replace` | No crash. Each message was cancelled or received, never both |
| A buffer that changes while pending | One byte or two changed after `MPI_Isend` or `MPI_Issend`, also with resets and `ofi:tcp` | The original data or an error. The communicator stayed open, and untouched messages between those arrived |
| A synchronous send that ends early | 13 sizes, probed but not received | None ended |
| A loan and then a death | One tag of two is received first, the sender is killed, and the rest is received by wildcard | In order up to the error, in 5 of 5 runs |
| Neighbourhood calls | Blocking, nonblocking and persistent all-to-alls of 4 to 800,000 bytes, also with resets | 3,804 calls, all right |
| Finalize | Freed requests of 64 bytes to 1 MB on a freed communicator, with a late receiver | All arrived |
| Memory | Four senders offer one rank 160 to 240 MB, which it takes by tag in reverse, or in order | Its peak grew by 3.2 MB at most |

The one failure was the trial's own: it skipped messages of a tag and then expected a later one.

## The tests that changed
The new tests run in simulated time, but for two. Those assert on results, and the one for held sends waits for signals, so a busy machine cannot fail it.
The sizes that were raised (7,000, 4,097 and 8,192 bytes) keep their tests on the paths that they were written for. Two checks are weaker than they were:

- The simulator asserts that a payload does not change before its release. A guarded message that goes with its RTS is exempt, even if its program leaves it alone. So that assertion would miss a late release of such a frame. The trials with unmapped buffers above found none.
- No seed now shows [the oracle's gap](bugs/oracle-misses-a-late-relay.md).

Both have since been [restored](changed-tests-of-batches-and-moves.md#what-was-restored).

## What the new cipher crate broke
The full tests found one fault outside the messages. The build script of `ring` watches variables that Cargo sets for a test, such as `CARGO_MANIFEST_DIR`.
So the README's `make install`, run by a test, built the whole release again and ran out of time. The Makefile now keeps those variables from Cargo.

## Not tried
- Datagrams that are reordered or doubled by a real network: this kernel has no `netem`.
- Real machines, RDMA hardware, and jobs large enough for the reserve of credit to run short.
- Fortran, Python, and the resilient loop over these paths.
- Any timing, including the 50 us within which a held send leaves.
