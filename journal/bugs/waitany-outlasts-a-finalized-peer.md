# `MPI_Waitany` outlasts a peer that has finalized

**How it showed.** A rank finalized in mid-step. Its neighbours waited for any of their sends to it and their receives from any rank, and all others waited for them. That hung 3 of 86 runs (measured).

**Cause.** `Engine::insist` fails a request whose peer has left only if all the requests of the wait are as hopeless, since the program may get another and then cancel this one.

`MPI_Waitall` had a hang of its own where errors return. After one request had failed it waited for the rest, whose senders might be waiting for this rank to act on the failure.

**Fix.** [Deserters](waitany-outlasts-a-deserter.md) came first. For a peer that left in good order, a rank that has been blocked for a second now [surveys](../../crates/engine/src/engine/stalls/deadlocks.rs) those that its
other requests wait for, and they do likewise. The request fails if all are blocked on each other, with no message on its way. That is a proof and no timeout, so a program that would have gone on gets no error, unless it took a later failure or revocation to wake it.
Failing it at `SHOAL_DEADLINE` was weighed and dropped: an idle server one of whose clients has finished would get that error.

`MPI_Waitall` returns a second after a failure, and marks the unfinished requests with `MPI_ERR_PENDING`, as MPI allows.

**Tests.** [deadlocks.rs](../../crates/sim/tests/sim/messages/deadlocks.rs) has rings of up to 20 ranks, and 60 runs in which all ranks are blocked while a message crosses a slow link, which must give no error.
`deadlocked` and `left_pending` in [deadlines.c](../../tests/programs/deadlines.c) hang without the fix.

**Cost.** Two new answers on the channels, and nothing for the agents. A wait with such a request is surveyed after 1, 2, 4 ... seconds, and then each minute. That takes two small frames for each pair of ranks of which one
waits for the other, and so a connection to each of up to 64 members for a receive from any rank. A deadlock that closes late can be found up to a minute later.
After an error from `MPI_Waitall`, a program must see which requests are left before it reuses their buffers, or revoke their communicator.

**A false proof.** A rank in `MPI_Waitall` with a request that had failed over a second earlier confirmed that it was stuck, though its call was about to return. A rank that waited for it
then got an error for a request that it would have cancelled (6 of 6 runs, measured). Such a wait now drops its surveys, and so does a long one until it has read its whole list.
`not_for_long` in deadlines.c fails without either. The cost is that a real deadlock may be found one survey later.
No other false proof showed in 6 runs that passed a token among slow ranks, with every send mode and behind floods of short messages.

**Still open.** [Ranks that only test, have other threads, or listen to over 64 and do not hold the request](../../tests/known/waitany_outlasts_a_finalized_peer/README.md). A rank that is blocked in a collective is not surveyed either, and has that call's deadline.

**Attacked.** In 32 jobs with lists of 3 to 20,000 requests, a true deadlock was still found after 1.1 s, and a failure anywhere in the list gave no false proof (measured).

**Blocking probes, and servers of many clients.** Both were left out of surveys, and so hung. A blocking probe now counts like a receive. A rank whose receive could come from any of over 64 may now begin a survey.
Every rank queries 64 at a time, beginning after itself, and goes on only once those have confirmed. So a survey ends at the first batch that has a rank at work.
`a_blocking_probe_is_part_of_a_deadlock` and `a_receive_from_any_of_very_many_ranks_may_begin_a_survey` hung before. 60 runs that pass a token among probing ranks give no false proof (simulated).

That costs such a server up to one query for each member in each survey, and a rank with many named peers one round trip for each 64.
Such a rank still joins nobody else's survey. If it did, one busy rank among thousands of idle ones would have every two of those connect each minute, in a correct program.

**Attacked again.** 2,000 random valid programs mixed probes, matched probes and such waits, with floods, messages to oneself and slow links. A tenth had 66 to 147 ranks. None got an error (simulated), and neither did 8 jobs (measured).
A true deadlock through a probe was found within 1.1 s in 9 jobs, one of them with 70 ranks and four with a report being made (measured).

**Why a rank that polls, or has a second thread, cannot be surveyed.** For any time that one picks, a valid program makes the same calls until then. That rank then sends, and the waiting one cancels its request to the peer that has left.
So any error would be a false one there. The case of over 64 ranks could be proven, but only by connecting every two ranks of valid programs too.
