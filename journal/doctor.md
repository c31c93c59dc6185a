# The doctor, and the pictures

**A check that copies a limit drifts from it.** The launcher already refused jobs that would not fit, so the doctor calls
the same sums (`launch::capacity`). A test finds the exact limit on open files at which both change their minds: 224 for
a node of 64.

**Reading `ptrace_scope` does not answer whether single copies work.** Seccomp and sandboxes forbid them too, and Yama
lets a parent read its child while it stops siblings. So the doctor runs a real job of three ranks and asks start-up.
That job also showed that `ulimit -f` stopped Shoal, which [it no longer does](shared-memory.md#a-limit-on-the-size-of-files).

**One complaint about a bad setting, under any launcher.** The first attempt had the other ranks sleep, so that the
launcher would end the job on rank 0's exit. Under Hydra, with 8 ranks on a busy machine, 30 runs printed the complaint
once 23 times, several times in 6, and *never* in 1 (measured). Now rank 0 says through the launcher's store that it will
complain, and the others leave in silence: once in each of 120 runs (measured).

**Plans have no rounds in common**, only strands that run side by side. `explain --draw` plays them with logical clocks,
and a message's hop is the length of the longest chain behind it. Waits for credit count, so a stream has more hops in
the drawing than in the cost model. Alltoallv is absent: it has one algorithm, and so nobody has written its cost.

**Progress goes to standard output**, since a launcher keeps the order of one stream only. Rank 0 draws it between timed
regions, and then sleeps 5 ms while the terminal works. No barrier follows, so ranks need not agree on whether it is shown.

**The test of `ulimit -f` was replaced** when jobs learned to run under such a limit, and somebody else checked it. It is as
strict: a limit that stops a job must still be named and fail the trial, and one 49 times smaller than the old must now pass.
The remedy is matched without its figure, which is no longer `unlimited`.
