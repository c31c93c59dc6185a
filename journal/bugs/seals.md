# A pending send's buffer was sent after the program had freed it

Case: `exit_is_heard_too_late`, and `return` of `exit_handler_cannot_finish_request`. Both were left by [an earlier fix](exit-moves-requests-onto-copies.md).

**How it showed.** The destructor of a local variable of `main` freed the buffer of a pending send, and the receiver got success and wrong values. And for fear of that,
a correct exit handler got errors if `main` had returned a failure and it called a barrier before it waited.

**Cause.** The library learned what the buffer held only when the data left, and nothing says that an exit is near.

**Fix.** A send whose call returns before its data has left is [sealed](../../crates/engine/src/p2p/buffer_guard.rs) with a checksum: a nonblocking or persistent one as it starts, and a partitioned one
as its last partition is ready. So are the sends of a nonblocking neighbourhood collective. The seal travels in a word of the loan and the pieces that was unused. The receiver sums the data as it arrives,
and fails that one receive, with `MPI_ERR_OTHER` and the sender's name, if the two differ. A short message that was held back is checked by its sender on a copy, and is offered like a long one if it has changed.
A truncated receive is not checked, and has its error anyway. After an exit, sealed sends that have copies now always go on.

**Test.** [buffer_guards.rs](../../tests/suite/messages/buffer_guards.rs) has seven kinds of send, four lengths and four routes, with forbidden writes and with legal ones. `changed` and `flood` fail without the fix,
as do `has_a_local` and `returns_meets_and_finishes` of [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs).

**Cost.** One more pass over the data at each end, and at the sender it is made in the call, with the engine's lock. Two ranks that exchange messages by `MPI_Irecv`, `MPI_Isend` and `MPI_Waitall` took these times
(measured on a busy machine, without link-time optimisation, best of 14 batches; the second pair of columns is two emulated nodes):

| Bytes | One node, before | After | Two nodes, before | After |
|---|---|---|---|---|
| 8 | 0.8 us | 0.9 us | 8.5 us | 8.6 us |
| 32 KiB | 6.4 us | 7.8 us | 19 us | 21 us |
| 256 KiB | 19 us | 31 us | 145 us | 162 us |
| 4 MiB | 0.55 ms | 0.92 ms | 3.5 ms | 3.4 ms |
| 64 MiB | 20 ms | 36 ms | 70 ms | 86 ms |

Short sends that leave at once, and blocking ones, are not sealed. But the receiver sums the first 64 KiB of every long message from another node, since it learns only later whether there is a seal.
Other collectives pay nothing. The published timings of messages are from before this.

A program that writes to the buffer of a pending send and does not care what arrives now gets an error. One example is a halo of over 24 KiB whose corner is being received while it is sent. MPI forbids that.

**Attacked.** No false error showed in about 6,000 rounds of legal programs (measured on one machine, with emulated nodes). They mixed twelve kinds of send, five of receive and eight datatypes whose gaps were overwritten, with lengths
at each threshold, on every route, with threads, and with resets and damaged frames. Nor did one with Fortran sections. An `MPI_Isend` of 40 GiB in single bytes took 14 s to seal, and nobody took its rank for failed.

Other collectives, and the blocking send of another thread, [were mended later](sealed-collectives.md).

**Attacked again.** About 180,000 rounds of a random program were compared byte for byte with a model (measured on 1 to 13 ranks, with emulated nodes). They had random datatypes of every constructor, in messages of every mode and in every collective,
also between groups and among neighbours. Sends shared their buffers, and persistent collectives were refilled. None failed, nor did 18,000 freed sends whose buffers were made unreadable once a third rank had said that they had arrived.
