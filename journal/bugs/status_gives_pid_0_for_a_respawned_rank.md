# `shoal status` gave pid 0 for a newcomer

**Found by** a model that wrote none of the code, testing spares and launchers.

**How it showed.** `HELD UP: rank 6 (node0, pid 0) does not answer`.

**Cause.** Other nodes do not learn a newcomer's process ids.

**Fix.** An unknown id is left out.

**Test.** `an_unknown_pid_is_left_out` in [verdict.rs](../../crates/cli/src/status/verdict.rs).

**Cost.** None.

**Still open.** The real id shows only if the tool is given a process of that node, and the table lists the host's name twice.
