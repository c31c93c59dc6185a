# A handler that aborted while gfortran held its table of units lost every Fortran buffer

Case: `handler_aborts_with_fortran_units_locked`.

**How it showed.** A signal came inside `call flush()`, and its handler called `MPI_Abort`. A file that no statement was using stayed empty.

**Cause.** Each flush first takes the lock on the table. Its holder was the interrupted code, which can never run on.

**Fix.** Once all other threads have halted, the ending thread [looks up a unit](../../crates/program/src/exit/fortran.rs). If that waits for a mutex, its registers
give the address. The thread releases the mutex if it is libgfortran's and names no other owner. A unit that was being written keeps its own lock, and is left alone.
gfortran's destructor is the exception: it writes units under the table's lock alone. So nothing is released if the interrupted code
was called by `exit` or `dlclose`, or if the stack cannot be read.

**Test.** In [output_at_crash.rs](../../tests/suite/diagnosis/output_at_crash.rs), `a_handler_that_aborts_with_that_lock_saves_the_other_units` fails without the fix.
`a_handler_that_aborts_as_fortran_closes_its_units_repeats_no_write` fails without the exception.
A loop of writes, opens and flushes, aborted by a timer at random, lost a bystander in 23 of 100 runs before and in none of 300 after. No file was damaged.
With an `INQUIRE` about the bystander in the loop, 1 of 300 lost it, probably since that statement had locked it.

**Cost.** None while the job runs, and one tick of 20 ms in such an ending. The code depends on the layout of glibc's mutex; with another it releases nothing.

**Not covered.** The buffers are still lost, and no file is damaged, in the destructor, and with a runtime whose table has a
read-write lock (gfortran 14, not tried). [Finishing the interrupted call](interrupted-output.md) has since covered both, if it ends in time.

**Attacked.** A second reader had two OpenMP threads write, open, close, inquire and use internal files, with and without `call flush()`. A timer's handler aborted, called `abort` or crashed.
In 200 runs, half of them with `-static-libgfortran`, no bystander was lost and no file damaged. That runtime [needed a fix](static-runtimes-lost-output.md) first.
