# A job that had failed exited with 0

Case: `dead_job_with_spares_exits_0`.

**How it showed.** `shoal run --layout 1x4 --spares 4 --fault kill:node=0@200ms` computed nothing, and exited with 0.

**Cause.** The failures of a fault's victims count only if nobody else has ended, and the idle spares had. Also, a rank stayed a victim for good after an
injected pause, however short, so its own later failure was excused.

**Fix.** An idle spare takes its leave with `withdraw`, like a rank that was left out, and so has no say while others have one. A rank that is
resumed within 4 s is a victim no longer.

**Test.** `idle_spares_do_not_make_a_dead_job_a_success` and `a_short_injected_pause_does_not_excuse_a_later_failure` in [shoal_run.rs](../../tests/suite/launch/shoal_run.rs).

**Cost.** None. With `--machines`, a machine that holds only idle spares still exits with 0: each machine's status is that of its own ranks.

**Attacked.** A second reader read it. If the job has failed, a machine that held a working rank says so, so the 0 of a machine of spares hides nothing from a script that looks at all.
