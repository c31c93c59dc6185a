# A step on crowded machines sent its halos twice, and ten times the packets for its allreduce

**Found by** a model that wrote none of the code, timing the main job on real machines.

**How it showed.** With 64 ranks to a core, a step took eight times its computing.

**Cause.** A halo's acknowledgement rides on the next step's, which came after the loss timer or a tick had sent the datagram again by TCP. And all eight nodes of a host traded the allreduce's values through its one tunnel, twice.

**Fix.** [Such ranks send their messages by TCP, and one node speaks for its host](../crowded-steps.md).

**Tests.** In [datagrams.rs](../../crates/sim/tests/sim/messages/datagrams.rs), a halo of 4,096 bytes took 6,572 before. [connections.rs](../../crates/plan/tests/connections.rs) counts the packets that leave a host.

**Cost.** From 16 ranks to a core, the first message that a process loses waits for the kernel's 200 ms.
