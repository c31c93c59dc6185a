# On libfabric, a job stays stuck with no error after damage and loss have ended

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/damage_on_libfabric_strands_a_message) is expected to fail. No fix has been tried.

**Kind.** Hang, and a completed send that does not reach a living receiver. It is a race: 5 jobs of about 50, so `run` tries up to 30 (`TRIES`), of about 13 s each.

**Promise.** P14, P12, P22 and P38, with P139: damage costs time, or is an error within 10 s.

**What happens.** 13 ranks on `ofi:tcp` (`tcp;ofi_rxm`, libfabric 1.17). For 10 s, 1 packet in 30 is lost and about 1 in 100 is damaged. 45 s after that has ended, calls still wait, with no error. Longer was not watched.
In one job, rank 6 waited for a message from rank 9, whose `MPI_Sendrecv` had returned. In two, "all have arrived" in a broadcast or an all-to-all. `shoal status` twice called it a DEADLOCK of the program.
No rank spins. In the three jobs that were looked at, no socket had queued bytes or was retransmitting. In one, some ranks moved on after about 43 s.

**Control.** On `tcp`, 38 jobs of 38 end with status 0. Loss alone did not show it in 16 shorter tries. It needs root and nftables, and uses only its own namespace.

**Cause.** Not traced. A guess from reading: neither `MessageHeader` (crates/transport/src/ofi/flow.rs) nor a query or answer (note.rs) has a checksum. A message with a damaged key is dropped in silence,
and a damaged count makes `Receipts::confirm` take everything for delivered. An unanswered query also passes for a paused peer, with no limit. Either way the watchdog would see no silence.

**Suggested fix.** Checksum the header and the notes, and end the flow if one fails. Replace a stream whose data stays unacknowledged while the peer's heartbeats arrive.

**Last release.** Has it too: 1 job of 42.
