# A provider that spun inside a call hung the job

Found by a model that wrote none of the code, testing libfabric.

**How it showed.** On `udp;ofi_rxd` with loss and damage, a rank never came back from `fi_cq_read`, and nobody got an error.

**Cause.** Its heartbeats went on, so its peers took it for late.

**Fix.** The heartbeat thread [watches the calls](../../crates/os/src/libfabric/spin.rs) into the provider. If one uses 2 s of processor time, the rank says so and ends, as if it had crashed.

**Test.** `a_provider_that_spins_ends_its_rank_but_a_long_signal_handler_does_not` hung before.

**Cost.** Two stores for each call. A signal handler that computes inside the call looks the same, so a thread of the program's is spared if it blocks a signal that has a handler, or if any handler has `SA_NODEFER`.
A provider that sleeps for good is not noticed either; none was seen to.
