# Stalled communicators put off the error of another

Case: `stalled_communicators_put_error_off`.

**How it showed.** Beside 64 barriers that waited for a computing rank, one whose peer had freed the communicator failed after 21.6 s.

**Cause.** A process asked about 16 communicators at a time, and changed 8 of them every 3 s. Reporting more would only have moved the limit,
since one node asks another about some 25 a second.

**Fix.** A process that has more than 16 also asks about each collective by the channels, of its neighbours in a binary tree of the ranks.
A channel loses nothing, so it asks once. A member that is late keeps the question and passes it on, and answers it at the moment that it frees the communicator.

**Test.** crates/sim/tests/sim/failures/many_stalls.rs: 400 healthy barriers beside 100 whose member frees early, frees late or makes another call.

**Cost.** One more answer on the channel. Such a process sends up to three short frames for each stalled collective, and again after a minute and at the deadline.
They may open connections that the collective would not. The case now takes 0.6 s (measured).
Waits for messages still take turns, except the one that the caller blocks on. So does a member that lacks the communicator and has had a call to make one fail.

**Attacked.** A second reader read the fix and found nothing. With 40 stalled barriers on 2x4, a node sent 29 packets a second on the wire, as it did with one, and no rank got an error.
