# `MPI_Finalize` succeeded with a freed receive half done

No case. A second reader found it while trying to break the fix for `MPI_Comm_disconnect`.

**How it showed.** One rank posted a receive of 16 MB and freed the request, and another sent likewise. Both finalized with success, and the buffer
had little or none of the message. MPI has `MPI_Finalize` complete a process's part in all communication.

**Cause.** Finalizing ended with a barrier that waited for no message.

**Fix.** A process with a freed receive puts off that barrier, and its report that it is done, until the receive has ended or its sender has departed.
Two ranks that each have something unmatched never tell each other that, so the receiver also asks whether the sender is finalizing and at rest (`group/draining.rs`).
That question has since given way to [an answer that serves every wait](leftover-requests-hid-finalize.md).

**Test.** `crates/sim/tests/sim/messages/freed_receives.rs`: short, long and held messages, wildcards, spares, a late sender, requests that never match, and a sender that is killed or paused.

**Cost.** Nothing for a process with no freed receive pending. One that has any finalizes up to 0.2 s later, and sends its sender ten small frames a second while it waits.
Until then others ask it at the slower rate for a rank that has not finalized. A freed wildcard that never matches has to hear from every member; that was not tried at scale.
There are two new answers on the wire. A freed receive that a fault has ended is not reported, as before.

**Attacked.** A second reader ran 30 variants with two real processes, on one node and on two, with a named source and with any. The sender was late, killed, had exited, had freed
or disconnected the communicator, or never sent. The receive was persistent, cancelled, too short, or between two groups. This fix held up no `MPI_Finalize` by more than a second.
A stopped sender held it up for 7.3 s on one node and 9.5 s on two, as it does with no receive pending.
An older hang showed: [a pending receive hid that a rank had finalized](pending-receive-hid-finalize.md).
