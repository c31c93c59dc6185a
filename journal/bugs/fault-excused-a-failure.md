# A harmless fault hid a rank's failure

Cases: `harmless_fault_hides_a_ranks_failure`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A rank exited with 3 after a short injected cut, and the status was 0.

**Cause.** The launcher ignored the ending of any rank that a fault had touched.

**Fix.** One ledger holds the rule: each process exits with 0, or a rank that finished well names it as excused.

**Test.** `a_harmless_fault_is_no_excuse_for_a_ranks_own_failure` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**Cost.** A rehearsal that kills a rank without a recovery now fails. Three tests of the launcher had expected 0 for that, and now expect 137.
