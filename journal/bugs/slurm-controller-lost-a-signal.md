# A signal was lost while Slurm's controller was away

Cases: `signal_is_lost_while_slurms_controller_restarts`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** SIGUSR1 came during a restart of `slurmctld`, and the ranks never saved their state.

**Cause.** `scancel` ran once, and its status was ignored.

**Fix.** A thread delivers the signals in order, and repeats one for as long as the controller does not answer.

**Test.** `a_signal_waits_for_slurms_controller` in [slurm.rs](../../tests/suite/launch/slurm.rs).
