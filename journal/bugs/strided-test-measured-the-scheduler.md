# A test of strided buffers failed now and then

**How it showed.** CI refused d595809 for `a_strided_buffer_is_not_packed_into_a_second_one`, in [datatypes.rs](../../tests/suite/messages/datatypes.rs). The test makes seven calls of 48 MiB twice with plain arrays and then with strided ones,
and the last round may raise no rank's peak of memory by 6 MiB. CI kept no more of its output. On a busy machine its job on two emulated nodes failed in 5 runs of 150, by 6.1 to 8.0 MiB (measured).

**Cause.** The strides had no part in it. With plain arrays in all three rounds, it failed in 4 runs of 150.
Between nodes, a long call's peak depends on which rank gets a core when: a channel keeps up to 4 MiB until that is acknowledged, and a rank keeps [the slabs that come out of turn](slabs-out-of-turn.md).
Over loopback the windows are wide, and the peaks of one and the same plain call ran from under 4 to 27 MiB, as they do at 6873b5f. The test failed whenever the worst of those fell into its last round.

**Fix.** The test was wrong to blame the strides, and is replaced. The program, its sizes, its limit and its job on one node are the same. The job on two nodes is given the cost model of a slow link, and so narrow windows.
It runs three times, so that it also meets the algorithms that a fast link would choose. With ranks paused at random, the last round then added at most 4.2 MiB to what a rank held as it began, in 78 runs. That is one channel's share.

The peaks themselves are a bug of the library, which this does not mend. It is a [known issue](../../docs/known-issues.md) with a test of its own.

**Test.** The new jobs passed 300 runs of 300 at a load of over 100, with at most 3.8 MiB. A copy of 12 MiB that was planted in the last round failed 30 runs of 30, as it did with the old job.

**Cost.** None to the library. The test takes a few seconds longer.

## A second reading

By somebody who wrote none of it. All figures are measured, on four cores of a busy machine. **The old test was wrong, and the new one is as strict.**

- **The old job** on two nodes failed in 19 runs of 404, by 6.0 to 15.1 MiB, and in 4 of 134 with no stride at all. Each failure was that of the limit on memory. None was a false alarm, a crash or a hang,
  and the program checks no result. So that is very likely what CI saw, though nothing can prove it.
- **A real copy is caught.** The library was made to pack a strided input: of a send, of an allreduce, and of an allgather, which has the smallest. Each of the four new jobs failed for each, by 16 MiB or more.
  By `shoal explain`, they also have every algorithm that five other links would choose for these calls, though with shorter slabs.
- **The new jobs** passed 407 runs of 407. They ran four to a core, with ranks stopped at random for up to 2 s, with threads at unequal priorities, and with extreme values of
  the cost model's other parameters, which are still measured at start-up. Of the 6 MiB, those on two nodes used at most 3.8, and the one on one node 1.8.
  No rank rose by more than 4.4 MiB above what it held as the last round began, so the limit does not rest on the luck of the earlier rounds.

**What could still fail it** is the harness's 300 s for a job, since short slabs need many turns on a core. A job takes 2.5 s alone, and took up to 67 s with ten at once on the four cores.
One whose threads had been given unequal priorities took 160 s. The harness runs no jobs side by side that would share a core, so it does not crowd them like that.

With huge pages emulated, the new jobs reached 4.8 MiB, so the program now [turns those off](huge-pages-passed-for-a-leak.md) too.
