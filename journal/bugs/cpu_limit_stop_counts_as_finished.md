# A job that stops at its CPU limit counts as finished

Found by a model that wrote none of the code. It is open.
A stopped run counts as finished, so `SHOAL_RESUME=on` refuses it and a fresh job removes its checkpoint. ddb33aa3 has it too.

**How it showed.** Under `ulimit -S -t` the kernel sends SIGXCPU to the model alone. Its handler stops the run at step 20, and the folder becomes `finished-*`. So it was with SIGTERM to the models alone before the first protect, and with a handler set after the protects and a signal before the first commit.

**Cause,** from reading the code. `heeding::WARNINGS` has four signals, and they are wrapped only at the first protect and at commits.

**Suggested mend,** not tried. Add SIGXCPU, SIGHUP and SIGQUIT, and wrap in `disguise::sigaction` and `disguise::signal`.

**Test.** [A known issue](../../tests/known/cpu_limit_stop_counts_as_finished/run). With `CONTROL=1`, the models get SIGTERM at that place, from a child.
