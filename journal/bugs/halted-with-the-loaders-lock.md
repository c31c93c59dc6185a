# A crash in two threads could take 30 s to end the rank

**How it showed.** `a_crash_saves_the_logs_and_keeps_its_backtrace` failed once in a whole run of the tests. Two OpenMP threads had trapped together. The rank printed no backtrace, and the others had their error after 30 s. The test was right.
With 40 such jobs side by side on 32 cores, 1,765 of 2,000 runs did not die of their signal within 4 s (measured).

**Cause.** Each thread's handler lists the loaded libraries, under the loader's lock. The first to finish halted the other, which held it. gfortran's backtrace needs that lock, so only the halted thread's limit ended the process.

**Fix.** A thread inside `dl_iterate_phdr` runs on for up to 1.5 s before it is halted, like one that may hold the lock of Fortran's units. That covers the program's own calls too.

**The fix showed a second bug.** Now 205 of 6,000 runs died of SIGSEGV. The thread had left its signal stack for an attempt's, so the kernel put the halt's frames over the ones there. That had done no harm while such a thread never went on.
A halt now waits until the attempt is over.

**Test.** `a_crash_ends_a_rank_whose_other_thread_lists_its_libraries` in `tests/suite/model.rs`. Its program failed 20 runs of 20 without the fix, and none of 300 with it.
The second bug has no staged test. The test that first failed meets it only by chance.

With both mends, all of 4,000 runs of its program died of their signal in time.

**Attacked,** in 6,734 runs with up to 32 threads that fault or abort. Nothing was written twice, and the slowest end took 6.3 s. Two things are left:
- **A likely regression.** Where 16 threads abort and 16 write as SIGTERM comes, 18 runs of 3,044 [lost a buffer](../../tests/known/output_lost_in_a_crowd_of_aborts), against none of 3,074 before. The mend is kept, since the old bug needed only two threads that trap together.
- SIGTERM during a Fortran crash can make the rank exit with 128 plus the fault's number, with no backtrace, instead of dying of the signal. It did so before too.

**Cost.** A crash can take 1.5 s longer to end the rank. A thread that holds the loader's lock for longer than that still delays the end by 30 s, if gfortran prints a backtrace.
