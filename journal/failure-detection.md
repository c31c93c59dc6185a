# Noticing failures

**Problem.** Every survivor must get an error within 10 s, even while the member next to the fault is still
computing, and without disturbing 1,500 steps a second.

**Standing heartbeats or probes on demand.** The starting design had a watcher on each node, itself watched and
replaceable, with heartbeats among nodes. But the 10 s run from the *later* of the fault and the entry into the call,
so nothing need be watched until somebody waits. Probing only those that a rank waits for is not enough: it may be
waiting for a rank that computes, while a third is frozen. So a stalled call asks its neighbours in a spanning tree to
probe theirs. There is no watcher to replace, no traffic in a healthy job, and a node that is paused while nobody
needs it causes no error. The watcher was not built. The hails that came later, in [agreement.md](agreement.md), accuse
nobody of silence.

**Datagrams or connections.** Probes, news of errors and agreements use UDP, to local processes too. Any process can
reach any other without a socket for it, nothing queues behind bulk data, and the service thread has one descriptor to
wait on. The price is that a probe is no longer on the data path. So each answer carries the number of frames sent,
and frames that stay overdue are a broken link.

**Deaths.** A refused TCP connection confirms a death, locally or not, so pidfds were not needed. ICMP is only a hint,
since kernels limit its rate.

**Spreading the news.** Along the tree, a second fault just before the first is reported would restart the clock. So
errors flood along seats ±1, ±2, ±4, ..., at most 30 neighbours at 32,768 ranks.

**Measured** on the testbed with `accept faults`, on a busy machine: the last survivor had its error 2 to 24 ms after a
kill, and 6.5 to 6.9 s after a pause or any kind of cut.
