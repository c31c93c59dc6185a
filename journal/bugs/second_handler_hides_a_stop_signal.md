# A job stopped through its second handler counts as finished

Found by a model that wrote none of the code. It is open.
A stopped run counts as finished, so a fresh job removes its only checkpoint. ddb33aa3 has it too.

**How it showed.** The set-up has one handler for SIGUSR1, and the steps another. The models alone get the signal, and stop at step 20 with status 0. The folder becomes `finished-*`. By the code, so it is for a Python script that sets its SIGINT handler after its first protect.

**Cause,** from reading the code. `heed_warnings` wraps each signal once (`WRAPPED` is a `OnceLock`), at the first protect.

**Suggested mend,** not tried. Wrap in `disguise::sigaction` and `disguise::signal`, which see every change, and show the program its own handler as the old one.

**Test.** [A known issue](../../tests/known/second_handler_hides_a_stop_signal/run). With `CONTROL=1`, the set-up installs no handler.
