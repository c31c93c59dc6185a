# `shoal status` named each node's first rank as a straggler

**How it showed.** `a_link_that_is_narrow_or_long_is_named_whatever_the_program_sends_and_no_rank_is`, in [status.rs](../../tests/suite/diagnosis/status.rs), failed in a run of CI at a99b10d on a busy machine.
In a job that only transposes, the first ranks of all 16 nodes were said to be 69 to 138 µs late for each collective. The test is right, and is unchanged.

**Cause.** A rank is late if it spends longer between its calls than the others. But a call's return was recorded before the library had done its chores: giving memory back, and handing unfinished work to the service thread.
Those fall to the ranks that carry a node's traffic. Their median was 93 µs a collective against 6 µs for all ranks, and chance decided whether they stood far enough clear of the next to be named (measured, 16x64 emulated).

**Fix.** The chores are timed, and count as time inside calls. The same ranks then had 5.6 µs against 5.0. No threshold changed.

**Test.** `handing_work_over_does_not_pass_for_computing`, in [the runtime's tests](../../crates/shoal/src/progress/tests.rs), failed before and passed 30 runs of 30 after.

**Cost.** Two readings of the cycle counter for each chore. A call that has none pays nothing.

**Attacked.** A second reader found no straggler that it hides. A rank that was 5 ms late was named, whether or not it was its node's first, beside a nonblocking sum, a user's operation and a thread that polls. With none late, none was named (measured, 3x2 emulated).
A chore before a user's operation counts twice, and one after a rank's latest record counts early. Either makes the rank seem earlier by that chore, and neither can take a time below zero.

The report's page has the same bias, since the profiler does not time chores. In five transposes on 16x64, first ranks worked about 0.4 ms and the others 0.07. That is a few percent of what gets a rank named, and was left.
