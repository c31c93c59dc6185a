# A machine that woke after its job had failed ran on for ten minutes

Cases: `woken_machines_outlast_a_failed_loop`.

**Found by** a model that wrote none of the code, testing jobs on several machines.

**How it showed.** It waited for `SHOAL_OUTAGE_DEADLINE`.

**Cause.** Its ranks cannot tell an ended job from an outage, and after start-up launchers told each other of no end.

**Fix.** They now pass on an abort whose rank was sure to be a member, so that a minority still ends nobody else. A machine whose ranks still run 5 s later ends them.
A job whose ranks exit without an abort is not covered.

**Test.** `a_members_abort_ends_a_machine_whose_ranks_have_not_heard_of_it` in [machines.rs](../../crates/cli/tests/launcher/machines.rs).
