# A caller went to sleep with no timer running

**How it showed.** Two ranks entered `MPI_Barrier` straight after `MPI_Init`, and a third entered `MPI_Finalize`. The barrier should fail at once.
With about 20 jobs starting together on five cores, some of which crash, 9 of 321 such jobs hung (measured). In one that was traced, the service threads of both waiting ranks slept with no timeout.

**Cause.** The timers stop when a tick finds nothing to watch. A caller started them again when it returned, or made a round. One that blocked and fell asleep before its next round was due did neither.
Its call was then never seen to stall, so nobody was asked about it. From the code, a pause or a broken link would have gone unreported too.

**Fix.** A caller that parks starts the timers if they have stopped.

**Test.** `list_with_a_deserter` in [kept_errors.c](../../tests/programs/kept_errors.c) is that job. With the fix it held in 486 of 486 runs under like load (measured). Without it, it fails only that rarely.
`a_caller_that_falls_asleep_at_once_starts_the_timers` in [tests.rs](../../crates/shoal/src/progress/tests.rs) stages the race, and failed 20 of 20 runs without the fix.

**Cost.** At most one more tick for each sleep of an idle process. Ranks that were blocked for 6 s in a receive, a probe, a wait for 200 requests or `MPI_Finalize`
each used 10 to 17 ms of processor time, and one that slept outside the library used 15 (measured).
