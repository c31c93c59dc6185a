# A send-and-receive kept its error until its send was taken

No case: the simulator's seeds with exchanges found it (5000001008990), and the second fault below (5000001000021).

**How it showed.** `MPI_Sendrecv` of a long message, whose source had failed or left, returned only once its destination posted the receive.
If that rank was waiting to be told of the error, both hung. Also, a partitioned send to a rank that had left named no node.

**Cause.** The request ended when both halves had. A failed send withdrew the receive, but a failed receive did nothing to the send.

**Fix.** The send goes on from a copy, as those of a neighbourhood collective do, so a live destination still gets its message. The partitioned send has the usual text of a departure.

**Test.** `a_pair_whose_receive_has_failed_does_not_wait_for_its_send_which_still_arrives`, which hung, and
`a_partitioned_send_to_a_rank_that_has_left_names_its_node`, in `crates/sim/tests/sim/collectives/compound_requests.rs`.

**Cost.** One copy of the message, after an error. Not measured.

## The blocking calls, and sends beyond 4 MiB

**How it showed.** [A check of the promises](../promise-checks.md) found that a blocking `MPI_Sendrecv` still hung. So did any form in a process that already buffered over 4 MiB.

**Cause.** The blocking calls keep both halves themselves, to save a compound request, and so the fix had not reached them. Beyond 4 MiB it had left the wait as it was.

**Fix.** After a failed receive, a blocking call hands its send to the same compound. Beyond 4 MiB that waits 0.2 s for the receiver, and then copies all the same.
Taking the send back would need no memory, but a live receiver would then get the next message in its place.

The other calls of several parts were read, and keep no error. A neighbourhood collective closes its group and copies its sends. A partitioned request has one peer, `MPI_Startall` does not wait, and
a flush or detach of a buffer has no error to report.

**Test.** `sendrecv` in [kept_errors.c](../../tests/programs/kept_errors.c) sends 5 MB in each of the four forms, overwrites the buffer after each, and checks what arrives. It hung without the fix, as does `half_failed` in deadlines.c.

## Copies without a bound

**How it showed.** A program that repeated the failing call with 5 MB, while its destination computed for 10 s, reached 171 MB (measured), and would have gone on at five copies a second.

**Fix.** A process keeps at most 16 copies beyond the 4 MiB. Then the call waits until its message or one of those is received. The same program peaks at 95 MB (measured).
The bound counts messages, since one in bytes would make the second error of a program with long messages wait.

**Test.** `pairs_that_keep_failing_copy_only_so_many_sends_and_lose_none` in `crates/sim/tests/sim/collectives/compound_requests.rs`, which fails without the fix.

**Cost.** At the bound the next error waits for the destination, for good if that never receives. No way avoids every cost: a copy needs memory, dropping the send leaves a gap
in the messages of two live ranks, and closing the communicator fails a destination that is only slow.

## Copies for a rank that has left filled the bound for good

**How it showed.** Rank 0 had 17 failed calls, whose destination then finalized without receiving. Its next one, for a live rank that waited to be told of the error, hung (measured, on one node and on two emulated ones).

**Cause.** Sends to a member that had left were dropped only once the sender had left the group too, or waited for one of them. The bound made that a hang.

**Fix.** At the bound they are dropped too, unless the program still holds the request of one. Nobody could have received them.

**Test.** `copies_for_a_rank_that_has_left_make_room_for_others` hangs without the fix. The real program now ends well on three layouts.
It also got its room back when the destination was killed, received or truncated the messages, or was the sender itself, and when either end revoked the communicator or both freed it.

**Cost.** None. A copy that is made while the buffer is over its limit counts until it ends, even once the older ones have gone. So the bound can come one message sooner.

**Attacked** (simulated). One request that the program held for that rank kept all the copies, so the hang was back. The copies now go, and the request stays to be cancelled.
`they_do_so_beside_a_send_to_it_that_is_yet_to_be_cancelled` hung before.

## Why the call at the bound is not refused

Where the source is known to be lost and the bound is reached, the call could fail at once and send nothing. That was weighed and not built, since it would turn a late error into a wrong answer.
In a shift whose first rank has died, the second ignores its errors and runs ahead of the third. Today the bound slows it down, and the third gets every step.
With a refusal, the third would get a later step's message in place of the refused one, with success. It has no error of its own to warn it.

So there are three wishes: bounded memory, an error in 10 s, and every message of two live ranks in order. A sender can make any number of calls while its receiver computes, so no design meets all three.
To break the channel at the bound would keep the order, but fail a receiver that is only slow.

**Attacked again** (simulated). In 850 of the [runs with cancelled sends](cancelled-sends.md), up to 1,500 short sends were buffered for the rank that left, beside requests that the program held. Nothing that it received was lost or wrong.
