# A crash in two threads could take 30 s to end the rank

**How it showed.** `a_crash_saves_the_logs_and_keeps_its_backtrace` failed once in a whole run of the tests. Two OpenMP threads had trapped together. The rank printed no backtrace, and the others had their error after 30 s. The test was right.
With 40 such jobs side by side on 32 cores, 1,765 of 2,000 runs did not die of their signal within 4 s (measured).

**Cause.** Each thread's handler lists the loaded libraries, under the loader's lock. The first to finish halted the other, which held it. gfortran's backtrace needs that lock, so only the halted thread's limit ended the process.

**Fix.** A thread inside `dl_iterate_phdr` runs on for up to 1.5 s before it is halted, like one that may hold the lock of Fortran's units. That covers the program's own calls too.

**The fix showed a second bug.** Now 205 of 6,000 runs died of SIGSEGV. The thread had left its signal stack for an attempt's, so the kernel put the halt's frames over the ones there. That had done no harm while such a thread never went on.
A halt now waits until the attempt is over.

**Test.** `a_crash_ends_a_rank_whose_other_thread_lists_its_libraries` in `tests/suite/diagnosis/fortran_logs.rs`. Its program failed 20 runs of 20 without the fix, and none of 300 with it.
`a_halt_spares_the_frames_of_a_handler_that_has_left_its_signal_stack` in `tests/suite/diagnosis/output_at_crash.rs` stages the second bug.

With both mends, all of 4,000 runs of its program died of their signal in time.

**Attacked,** in 6,734 runs with up to 32 threads that fault or abort. Nothing was written twice, and the slowest end took 6.3 s. But [a crowd of aborts lost output](unhalted-aborter.md), and two more bugs were found.

**SIGTERM during a Fortran crash** made the rank exit with 139 or 134, with no backtrace. It waited until the output was saved, and came just as gfortran's handler was to start. There it was taken for a crash of the ending itself.
A request to end is now ignored once the signal has been passed on to gfortran. The test is `sigterm_during_a_crash_takes_neither_its_backtrace_nor_its_signal` in `tests/suite/diagnosis/fortran_logs.rs`.

**A thread that never lets go of the loader's lock** still held up the backtrace for 30 s. Staging that showed worse: the runtimes could not be listed either, so any crash or abort lost all buffers of Fortran and C++.
If the lock is not to be had, the list is now read without it, as a debugger does. And a timer ends the rank with its own signal, if gfortran's handler has not done so 5 s after the saving began.
The tests are `runtimes_are_found_while_another_thread_keeps_the_loaders_lock` in `saving.rs` and `so_it_does_within_ten_seconds_if_that_thread_never_lets_go` in `model.rs`.

Each of these tests fails without its fix. With all the fixes, 3,185 runs of 3,185 of the program whose two threads trap died of their signal, with a backtrace and whole logs, within 0.9 s (measured, 12 at a time on 4 cores).

**Cost.** A crash can take 1.5 s longer to end the rank. A backtrace that needs over 5 s is cut short, and SIGTERM or Ctrl-C no longer ends a rank sooner that is printing one.
