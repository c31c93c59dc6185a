# A test could take a stranger for a rank that had survived

**How it showed.** `cleanup::descendants_have_ended_when_the_launcher_has` failed in one of 15 runs of the launcher's tests, on a machine that was starting many other processes.
The message of that run was not kept, so the cause below is the only one that was found, and is not proved for it.

**Cause.** The test was wrong. Its ranks end at once, the launcher waits 15 s for what they have left running, and only then did the test look whether any process had their numbers.
The launcher's tests alone use some 23,000 numbers in about that time (measured), and many kernels have only 32,768. So a number can come round again.

**Fix.** The test notes when each of the 16 processes began as soon as it has their numbers, and counts only one with that number and that beginning as alive. The launcher is unchanged.

**Test.** Staged by hand in a namespace, where `ns_last_pid` was set back after 3 s and 40 strangers were started: the old test failed, and the new one passed.
The new one still fails if the launcher does not kill what the ranks have left.

**Cost.** None.

**Read** by somebody who did not write it: it is as strict. All 16 processes exist before their numbers are printed, so one without a beginning has ended, and `exec` does not change a beginning. It now also demands that there is no more output.
