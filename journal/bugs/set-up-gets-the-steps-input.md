# A later set-up got a line that the steps had already used

Found by restoring a test that had been dropped when keepers came: a model that polls a pipe for commands, and waits for one at the top of each pass after a fault.

**How it showed.** If that wait came before the first protect, it got a command that the steps had carried out before the checkpoint. The job ended with status 0. 534e97cc refused it.

**Cause.** A keeper feeds each pass the pipe from its start, and drew the line only when the set-up ended. It did not compare that place with where the first set-up had stopped.

**Fix.** It remembers how much the set-ups had taken before any step read. A pass that goes on from a checkpoint, and has taken more, fails the job before its first step.

**Test.** `a_polled_pipe_repeats_no_command_in_silence_and_hangs_no_reader` in [keepers.rs](../../tests/suite/recovery/keepers.rs).
