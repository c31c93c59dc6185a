# A later set-up got a line that the steps had already used

Found by restoring a test that had been dropped when keepers came: a model that polls a pipe for commands, and waits for one at the top of each pass after a fault.

**How it showed.** If that wait came before the first protect, it got a command that the steps had carried out before the checkpoint. The job ended with status 0. 534e97cc refused it.

**Cause.** A keeper feeds each pass the pipe from its start, and drew the line only when the set-up ended. It did not compare that place with where the first set-up had stopped.

**Fix.** It remembers how much the set-ups had taken before any step read. A pass that goes on from a checkpoint, and has taken more, fails the job before its first step.

**Test.** `a_polled_pipe_repeats_no_command_in_silence_and_hangs_no_reader` in [keepers.rs](../../tests/suite/recovery/keepers.rs).

## On a spare

That place died with rank 0's keeper. A spare's set-up got the line from the record of the job's start, and a model ended on 14 for 7.

Now each commit carries the place to every keeper, as a fourth term of the sum that looks for unfinished messages. The barrier before a pass became a maximum, which tells the spares. So it costs no further message.
A spare is refused if its set-up reads past that place, even if no step had read there. Whether a step has read is noted by the keeper some time later, so a commit cannot rely on it.

**Test.** `a_spares_set_up_does_not_get_a_line_that_the_steps_have_used`, in the same file.

A model that did not write this tried it, once each: two losses of rank 0, a loss before the first commit, drains, namelists, C++ streams and `--restarts` all held.

**Two ways are left,** as they were before. In both the place in the input is state that the model has not protected, so they belong to [what the check misses](../proof-of-recovery.md#what-it-cannot-see).
A job that stopped at its commit, and is resumed with the same pipe or file, gives its steps the first lines again: 525 for 900, with status 0. And a keeper counts whole lines, so it cannot see a step take the rest of a line that the set-up began.
