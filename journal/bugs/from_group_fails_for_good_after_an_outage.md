# One outage failed all later `_from_group` calls

Found by a model that wrote none of the code, testing calls that make communicators.

**How it showed.** After an outage of 14 s and a shrink that kept all ranks, every `MPI_Comm_create_from_group` failed at once, blaming a healthy rank.

**Cause.** The failed call broke a channel of the job's communicator, which cannot be replaced.

**Fix.** On that communicator, a living peer that cannot be reached fails only the calls that wait for it at the time. The channel stays, and the transport delivers its frames when the link heals. Starting and finalizing still break it.

**Test.** `a_call_that_failed_in_an_outage_can_be_made_again`, in `crates/sim/tests/sim/create/after_recovery.rs`.
