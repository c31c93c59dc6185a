# A burst of signals held up the launcher's end

**Found by** CI on a busy machine, where `ranks_that_ignore_a_request_to_end_are_killed_by_ctrl_c` did not end in 120 s.

**Cause** (read). A proxy searched all of `/proc` for each signal that it passed on. At 100 signals a second it fell behind, and the order to finish waited behind them.

**Fix.** One search serves all signals that are due together.
