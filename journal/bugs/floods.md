# A full accept queue read as a broken link

Cases: `connection_flood_breaks_link`, `connection_flood_stops_rendezvous`, `small_accept_queue_false_alarm`.

**How it showed.** A stranger's flood of connections to a rank's port ended the job, and one to the rendezvous kept it from starting.
With `net.core.somaxconn=128` the job's own dials to a busy rank did the same.

**Cause.** Strangers and peers shared one queue, whose length nobody had looked at. The kernel drops SYNs when it is full.

**Fix.** Each port has a second listener, to which a small BPF program steers packets with a TCP signature (RFC 2385). The kernel checks
that against a key from the secret before it queues anything. Signing turns off segmentation offload for good, so it is not for every
connection: a channel signs every other dial once it has been stalled for 2.4 s, and a launcher after 1 s. A launcher also repeats an
`Attach` that is cut off. Where queues are short, a process opens up to 32 of them on its port, and beyond that `MPI_Init` fails with
the remedy. `shoal doctor` uses the same bound.

**Test.** `a_peer_gets_past_a_queue_that_strangers_keep_full` in `crates/transport`, and both tests of `tests/network/test_crowds.py`.

**Cost.** A second listener in each rank, and with `somaxconn=128` up to 16 more. A channel that was stalled for 2.4 s may run on a
signed connection, which is slower (not measured), for up to 20 s. A kernel without signatures has no defence against a flood.

**Attacked.** A second reader dropped every unsigned SYN, and a job of a user other than root still finished, over IPv4 and IPv6. No new flood was tried.
