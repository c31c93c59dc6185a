# The launcher crashed where its session had no number

No case. It failed 15 of the launcher's tests in CI, and none in a terminal.

**How it showed.** In a container, or below a first process that never made a session, a job that left any process behind ended with status 1,
and the output of that process was lost. A debug build panicked; in a release build the behaviour was undefined.

**Cause.** Linux gives 0 for a session or a process group whose leader is not in the caller's namespace. `rustix` takes that for impossible.
The keeper asked for its session to tell filters from daemons, and the console asked for its group.

**Fix.** `shoal_os::launch` has `own_session` and `group_of`, which may give none. `clippy.toml` forbids the three calls that they replace.

**Test.** `leftovers::filters_are_told_from_daemons_in_a_container_where_the_session_has_no_number`. Without the fix,
`unshare --pid --fork --mount-proc` fails exactly the 15 tests that CI did.

**Cost.** None.

**Attacked.** A second reader ran a job of 2x2 that finalizes, aborts, recovers from a crash or leaves a filter and a daemon behind, once each, always with session and group 0. It held as process 1;
with the `/proc` of another namespace, `hidepid=2` or `subset=pid`; with no `/sys` and a read-only `/dev/shm`; with closed standard streams; with all signals ignored, blocked or both; with no variables; as a user
with no name; and with `ulimit -s 64`, `-n 40`, `-f 1000`, `-i 0`, `-l 0` or `-q 0`. With no `/proc` the launcher refuses, and says why. What broke is in [odd surroundings](odd-surroundings.md),
among it the console's half of this fix.
