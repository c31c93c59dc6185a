# Another user could share a port of the job's

Cases: `other_user_alters_results`, `other_user_breaks_link_after_crash`.

**How it showed.** Another user of a node bound sockets to the job's ports first, took the dials, passed them on, and changed an
allreduce that then succeeded. And once the rank that hosted start-up had crashed, he listened on the port that probes go to, and the
survivors' link was called broken.

**Cause.** Listeners set `SO_REUSEADDR`, which shares a port with any user. A hello was good on any connection. Only one rank kept the
probed port.

**Fix.** After a listener listens, a twin is bound beside it with `SO_REUSEPORT`, which Linux refuses if another user has a live socket
there. Such a port is passed over. The ranks' ports, the probed port and the launchers' ports are all claimed so. Dropping
`SO_REUSEADDR` would not do: the next job would be kept off a narrow range for a minute. The hello seals both addresses and ports. The
probed port is now one of the control files, which every rank and the keeper hold.

**Test.** In `crates/transport/src/net/tests`: `a_port_on_which_another_user_has_a_socket_is_not_used`,
`the_probed_port_is_kept_by_whoever_has_the_nodes_files` and `a_hello_that_is_passed_on_over_another_connection_is_told_nothing`.

**Cost.** Two more descriptors in each rank. Ranks can no longer reach each other through NAT. A port on which another program's
connections linger is not used for that minute, and that includes the rendezvous. On a node with several interfaces the probed port
must be free on all of the machine's. The handshake's version is 3.

**Attacked.** A second reader ran jobs in a row on one rendezvous port and a range of 12 ports for 8 ranks, as three users in turn, over IPv4 and IPv6.
Then two jobs side by side on one range, as one user and as two. All worked. Not tried: older kernels, which take a connection that is closed but
unacknowledged for root's. There a job that lost a machine may keep its own user off its ports for a minute or two.
The tests' reservation of a port now sets `SO_REUSEPORT`, which changes nothing that they check. The old replay test needed a relayed connection to
work, and the new one wants it refused as well. Both changes are confirmed.
That test had lost two things, though: its long replays were a hello and zeroes, and a replay that could not have the recorded port came from any other.
It now taps 4,096 bytes of a true connection, keeps the port for itself, and counts only the calls that were made.
A second reader found it as strict as the first version. With the check of a hello's generation removed, it fails with 150 of 300 replays answered.
