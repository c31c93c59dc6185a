# A trial of the changes to libfabric

By a model that wrote none of that code, on one machine, with the providers `tcp`, `udp;ofi_rxd` and `net;ofi_rxm`.

**Tried,** on each: bursts of up to 40 checked messages, from none to 2 MiB, with receives posted early and late and a rank that sleeps; 3,000 short sends just before `MPI_Finalize`; a drain and then a killed node, with 30 MB of state a rank. On `tcp`, also a pause of 2 s among those bursts.

**Found:** nothing, in seven runs.

**Not tried:** any adapter, the shim for `cxi` and EFA, a full pool, and the renewal of a device.
