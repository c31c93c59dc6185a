# A witness kept a program's own filter open

Cases: `witness_keeps_a_programs_own_filter_open`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** Behind a wrapper under Hydra, a program that sent its output to `popen("gzip")` hung in `pclose`.

**Cause.** Its pipe was taken for a wrapper's pipeline, which a witness keeps open until the rank ends.

**Fix.** A stream is followed through the rank's own children, and only what lies behind them counts and is kept open. A filter that is a thread or a grandchild is not recognised.

**Test.** `a_program_can_wait_for_its_own_filter` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).
