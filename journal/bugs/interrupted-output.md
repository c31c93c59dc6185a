# A handler that aborted lost the output that it had interrupted, and stripped runtimes lost all

Case: `output_lost_at_abort`, in its three variants.

**How it showed.** A signal came as a buffer was being flushed, and its handler called `MPI_Abort`. That buffer was lost, and so were all of gfortran's units if it was closing them.
A static runtime that was hidden and stripped saved nothing.

**Cause.** Only the interrupted call knew whether it had written its buffer, and the handler never returned to it. Runtimes were found only by the names of their functions.

**Fix.** The library [returns from the handler itself](../../crates/os/src/exit/finish.rs), and has the runtime's call come back to the ending instead of the program. The handler's frames are set aside meanwhile.
The call has 0.1 s. It is not resumed if frames of the program lie inside it, if the handler has called `exit` or has flushed that stream, or if it is opening a file.

C++ buffers are now [found by the name of their type](../../crates/os/src/exit/objects.rs), which stripping leaves, in libraries too. For gfortran, `-lmpi_fortran` adds a note with the addresses.

**Test.** `a_write_that_a_handler_has_interrupted_is_finished_and_the_program_goes_no_further` and `so_are_those_that_are_stripped_too_or_hidden_in_a_library` in [saving.rs](../../tests/suite/saving.rs)
fail without the fix. `it_is_not_if_the_handler_has_flushed_the_stream_or_the_write_cannot_end` holds what must not get worse.

A loop that writes and flushes in all three languages was aborted by a timer at random. It lost lines in 7 of 100 runs before, and in none of 100 after, nor in 200 with static runtimes that were stripped. No file was damaged.

**Cost.** None while the job runs. Such an abort takes up to 0.1 s longer, and an ending searches the constant data of each library that imports `writev` and `fileno`; not measured.
A C or C++ handler that flushes the interrupted stream and then writes to it again can now have the first text repeated, if the signal came before the `write`. It would if it returned, too.
Only x86-64 resumes a call.

**Still open.** [Runtimes that cannot be found](../../tests/known/output_lost_at_abort/README.md).
