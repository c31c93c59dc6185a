# Output that an abort could not flush

## A hidden runtime

**Problem.** A static libgfortran that is hidden, stripped and linked without `-lmpi_fortran` has [no function that can be found](bugs/interrupted-output.md). An abort saved 0 of its 2 lines.

**Choice.** The runtime reads `GFORTRAN_UNBUFFERED_ALL` in a constructor, and an executable's constructors run after the library's. So the library [sets it](../crates/program/src/unbuffering.rs)
if an object has that name among its constants and no function to flush with. Both lines are saved. Other programs keep their buffers.

| Seconds, one run each on a busy machine | Buffered | Unbuffered |
|---|---|---|
| 200,000 formatted lines | 0.20 | 0.53 |
| 200,000 unformatted records of 8 bytes | 0.04 | 0.33 |

The program's children inherit the variable. A copy that is hidden in a shared library was not tried, since Debian's `libgfortran.a` cannot be linked into one.

## A starved writer

**Problem.** A thread that got no core for 1.5 s in a flush [lost its buffer](bugs/unhalted-aborter.md). The wait was short so that the other ranks have their errors in time.

**Choice.** An abort tells them before it saves, so it now waits for 4 s. That leaves a second before a launcher kills. A writer that is held for 3 s keeps its line.
The cost is that a thread which never answers holds up the abort, and the saving of the other streams, for 4 s instead of 2.

The wait stays short after a silence, which has used most of the 10 s. So it does at a signal or a crash, where the others hear only of the death, and the engine cannot be trusted to tell them sooner.

What is still lost is [a stated limit](../docs/promises.md#what-is-not-promised), and [tests](../tests/suite/diagnosis/output_at_crash.rs) hold that the status is not 0.

Both are known issues, with [a test of a runtime](../tests/known/output_lost_at_abort) and [one of a writer](../tests/known/starved_writer_loses_its_buffer). Neither has a whole fix.
A thread can go without a core for longer than any wait, and the wait must end for the others to have their errors. An unknown runtime is flushed only by its exit handlers, and [running those wrote false text](bugs/interrupted-output.md).
No other compiler's runtime has been tried.
