# A living rank was excused in advance

Cases: `crash_is_hidden_after_leaving_a_shrunk_comm`, `acknowledging_a_living_rank_hides_its_crash`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A rank left a communicator and later crashed, and the status was 0.

**Cause.** A shrink or an acknowledgement entered even living members as recovered from.

**Fix.** Only members known to have failed are entered.

**Test.** `having_left_a_communicator_is_no_excuse_for_a_later_crash` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**A first try was undone,** since about 1 seed in 75 then failed. The oracle was wrong: in those seeds a process frees its communicators, is left out of a shrink, and later exits
without finalizing, which is this very case. The oracle now demands the error there.

**Cost.** A process that has left all communicators must still call `MPI_Finalize`, as MPI demands. A freed send to it that was never received fails finalizing.
