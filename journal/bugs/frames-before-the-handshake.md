# Frames were sent before the peer had proved itself

Cases: `other_user_reads_messages_after_crash`, `busy_rank_small_window_false_alarm`.

**How it showed.** Another user took the port of a crashed rank, and read the messages for it. And with receive buffers of 32 KiB, a rank
in a long signal handler was called a broken link after 104 s.

**Cause.** A dialler wrote 32 KiB of frames behind its hello. They went to whoever listened. They also shut a small window, so the
sender moved from one spare to the next until none counted as progress. A listener believed records after a hello alone, so a recorded
hello that had never arrived let its recorder speak for the dialler.

**Fix.** The handshake has three steps: hello, welcome and proof. Neither end writes a frame or believes a record before the other's
step. Since a hello now passes where frames may not, its delivery on a new connection is progress only if it then lies unread for 1 s.

**Test.** `a_stranger_on_a_dead_peers_port_is_sent_no_frame`, `a_hello_is_answered_once_and_is_no_use_without_the_proof`, which is
back from the first design, `a_receiver_with_a_small_window_may_be_stopped_for_minutes` and
`a_handshake_on_a_long_link_does_not_put_that_off`, all in `crates/transport`.

**Cost.** The first frame of each connection waits one more round trip, and for the peer's process to accept (not measured).
`MPI_Finalize` waits up to 7.5 s, not 2, for a peer that has not accepted a connection.

**Attacked.** A second reader sent a first small message and finalized at once, to a rank that was stopped for 3 to 15 s or slept for 15.
With timeouts on and off, each run ended as it did before the fix. The changed tests of hellos and of control packets are as strict as the old ones.
