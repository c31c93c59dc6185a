# A damaged header crashes libfabric's software providers

**Open.** First seen as one SIGSEGV in 90 jobs under [packet damage](damage_on_libfabric_strands_a_message.md). 8e622f71 has it too. All figures are measured, with libfabric 1.17.

**How it shows.** With damage aimed at the first ten bytes of TCP segments, most jobs on `ofi:tcp` die of SIGSEGV within 10 s. The job ends with an error.
On Shoal's own TCP, 3 jobs of 3 finish under the same damage. [The case](../../tests/known/damaged_header_crashes_the_provider/run) stages both.

**Cause.** Six core files all had the same instruction, ten frames deep in libfabric under `fi_cq_read`. By its source, the provider's header has no checksum, and it acts on the flags, kind and length that it reads.
That comes before Shoal sees a byte. The first crash left no core file, so it is only likely that it was the same: that trial damages the header's length, after which the provider takes data for headers.

| Tried | Outcome |
|---|---|
| `FI_OFI_RXM_ENABLE_DYN_RBUF=0`, which changes how headers are read | 2 jobs of 3 crashed |
| The provider `net;ofi_rxm` | 3 of 3 crashed |

**Why it stays.** A fix belongs in libfabric. Shoal would have to put a checksummed stream of its own under the provider's sockets, and `SHOAL_TRANSPORT=tcp` is that already.
`auto` never picks these providers.
