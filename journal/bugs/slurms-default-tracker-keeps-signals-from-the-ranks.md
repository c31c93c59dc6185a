# Under Slurm's default tracker, no signal reached the ranks

Cases: `slurms_default_tracking_keeps_signals_from_the_ranks`.

**Found by** a model that wrote none of the code.

**How it showed.** At a pre-emption the model computed on until SIGKILL. Step 200 was confirmed, and the job went on from 20.

**Cause.** `proctrack/cgroup` signals only the task. Shoal's task and the keeper assumed that Slurm signals all descendants, as the tests' tracker does.

**Fix.** A task keeps an idle sentinel, and passes on each signal of Slurm's that this has not had. See [saving](../saving-keepers.md).

**Test.** `a_signal_reaches_each_model_once_under_every_tracker` in [slurm.rs](../../tests/suite/launch/slurm.rs).

**Cost.** One idle process for each task, and 0.2 s for a signal under that tracker.
