# A wrapper that kept starting its program again held up the job

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** With `until ./model; do sleep 1; done`, `--respawn` never replaced a lost rank, and a job that had recovered with a spare never ended.

**Cause.** No process may step into the place of one that has failed, so each new start was refused. The launcher waited for the wrapper to end.

**Fix.** Once the very command that had the place has been refused 20 times, over at least 30 s, the launcher says so and kills the wrapper. A few tries, and other MPI programs, do not count, so a wrapper that goes on to save files is left alone.

**Test.** `a_wrapper_that_keeps_starting_its_program_again_holds_up_no_job` in [wrappers.rs](../../tests/suite/launch/wrappers.rs). It was seen to fail without the fix.

**Cost.** A wrapper that would have given up only after more tries than that does not run its last lines.
