# Saving output damaged files, and missed some

Cases: `signal_overwrites_synced_record`, `abort_erases_fortran_output`, `abort_loses_buffered_output`, `timer_signal_cuts_abort_flush`.

**How it showed.** SIGTERM wrote a buffer a second time, over a record that had been synced. Another rank's abort emptied `fort.63`.
An abort lost the files of C++, of a libgfortran that was loaded late, of slow disks, and of a program with a fast `SIGALRM`.

**Cause.** The library flushed and closed while the program's threads ran, or from a handler that had interrupted a flush between
its `write` and its bookkeeping. Locks cannot show that: C's are recursive, its `_unlocked` calls take none, and C++ has none.
One patience covered all C streams, and any `SIGALRM` used it up. Only gfortran was looked for, once.

**Fix.** The ending thread first [halts](../../crates/program/src/exit/halt.rs) the program's others, with a signal that cannot be blocked. Each
[reads its own stack](../../crates/program/src/exit/activity.rs), and stops only outside a runtime's output; a request to end is put off in
the same way. After 0.1 s a thread stops where it is, and what it has locked, or else what its innermost frames point to, is left alone. gfortran's destructor runs only if
all have halted outside it. Each stream is flushed once, with its own patience, which only the library's timer counts down. Runtimes are
looked for at the end, in every scope. C++ buffers are [found in memory](../../crates/program/src/exit/cpp.rs), since static destructors
might remove files or call MPI.

**Test.** [output_at_crash.rs](../../tests/suite/diagnosis/output_at_crash.rs), in which inotify sends the signal just as a write returns. All seven fail without the fix.

A stress of four threads that write without pause, ended at random by SIGTERM or by a handler's abort, damaged no file in 200 runs. One run lost the
Fortran buffers: the handler had interrupted gfortran, probably while it held the lock on its table of units.

**Cost.** None while the job runs. A thread that stays in I/O, such as a Fortran `READ` that waits, delays the saving by 0.1 to 0.2 s.
So a rank now lasts 0.5 s from a request to end, not 0.1 s: Hydra kills the others when the first has gone. In a C++
program the search takes up to 1 s, after the other files are saved. The code depends on the layouts of glibc's `FILE` and libstdc++'s `filebuf`,
which are parts of their ABIs. Without `/proc` no thread can be halted, and only what has a lock is saved.

**Attacked.** A second reader ended OpenMP Fortran and threaded C++ programs at random, in 18 kinds of output. Asynchronous I/O, reopened and moved streams
and writes to a full pipe did no harm. Four things did or could, and each now has a test in saving.rs:

- Threads that use internal I/O lost a bystander's Fortran file in 5 of 30 runs on crowded cores, against none before the fix above. A thread had been halted
  with the lock on the table of units. It now tries that lock itself, and runs on for up to 1.5 s if it cannot get it. Then 45 of 45 runs were whole.
- A flush that lost its core just as it got that lock was taken to be waiting for it, and was given up with the lock held. Only a real wait counts now.
- With no descriptor left the threads could not be listed, so unlocked streams were written twice and C++ files were lost. Their list is now
  opened at the start, which costs each rank one descriptor.
- A thread that was halted in `ofstream::swap` had one file's text written to the other. Swaps and moves now count as output in progress.

A signal handler that aborts while its own thread holds the lock on the table has [a fix of its own](fortran-table-locked.md).
