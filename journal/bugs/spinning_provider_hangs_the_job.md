# A provider that spins inside a call hangs the job, with no error

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/spinning_provider_hangs_the_job) is expected to fail. No fix has been tried.

**Kind.** Hang. The first fault is libfabric's, in a provider that docs/rdma.md keeps for tests.

**Promise.** P38 and P139. The page lets a provider's crash end the job, and says nothing of a hang after start-up.

**What happens.** On `ofi:udp;ofi_rxd` (libfabric 1.17), packets are lost and damaged for 10 s. One or two ranks then spin, and 45 s later nobody has a result or an error (the first try, in two runs of two).
A stack from a like run has the rank inside `fi_cq_read`, called by `Domain::poll`. The history check's `damage` and `loss` (loss alone) each hung for over two minutes on this provider, with no stacks taken.

**Control.** On `tcp` every job ends. It needs root and nftables, and uses only its own namespace.

**Cause.** The rank never returns from the provider, while its heartbeat thread goes on. So its peers take it for a live rank that is late.

**Suggested fix.** Note the time round each call into the provider. If one has used several seconds of processor time, say so and end the process, as for a provider's crash.

**Last release.** Not run.
