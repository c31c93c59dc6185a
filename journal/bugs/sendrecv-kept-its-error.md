# A send-and-receive kept its error until its send was taken

No case: the simulator's seeds with exchanges found it (5000001008990), and the second fault below (5000001000021).

**How it showed.** `MPI_Sendrecv` of a long message, whose source had failed or left, returned only once its destination posted the receive.
If that rank was waiting to be told of the error, both hung. Also, a partitioned send to a rank that had left named no node.

**Cause.** The request ended when both halves had. A failed send withdrew the receive, but a failed receive did nothing to the send.

**Fix.** The send goes on from a copy, as those of a neighbourhood collective do, so a live destination still gets its message. A process that already
buffers over 4 MiB waits as before, or a program that ignores its errors could fill its memory. The partitioned send has the usual text of a departure.

**Test.** `a_pair_whose_receive_has_failed_does_not_wait_for_its_send_which_still_arrives`, which hung, and
`a_partitioned_send_to_a_rank_that_has_left_names_its_node`, in `crates/sim/tests/compounds.rs`.

**Cost.** One copy of the message, after an error. Not measured.

**The blocking calls were missed.** They have a path of their own, `Comm::exchange`, and still hung with a send of over 128 KiB. Both paths now share the step that copies the send.
`half_failed` in [deadlines.c](../../tests/programs/deadlines.c) hangs without that. It costs a branch for each call; not measured.
