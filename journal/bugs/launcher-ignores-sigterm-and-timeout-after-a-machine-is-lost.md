# After the other machine was lost, no signal ended the launcher

Found by a model that wrote none of the code, testing the fix of deaths during a cut. Case: `launcher_ignores_sigterm_and_timeout_after_a_machine_is_lost`.

**How it showed.** The launcher stayed for ten minutes, through SIGTERM and `--timeout`.

**Cause.** Since that fix it stays until its news is heard, and neither of those ended the wait.

**Fix.** Both do. A second report showed that when all nodes die at once, the last is left with nobody to tell. So a launcher or witness also leaves once any node has taken its news.

**Test.** `test_a_signal_ends_a_launcher_whose_news_nobody_hears` in [test_faults.py](../../tests/network/test_faults.py).

**Cost.** If all ranks of several machines crash on one side of a cut, they tell only each other, and stay unconfirmed.
