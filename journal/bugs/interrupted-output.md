# A handler that aborted lost the output that it had interrupted, and stripped runtimes lost all

Case: `output_lost_at_abort`, in its three variants.

**How it showed.** A signal came as a buffer was being flushed, and its handler called `MPI_Abort`. That buffer was lost, and so were all of gfortran's units if it was closing them.
A static runtime that was hidden and stripped saved nothing.

**Cause.** Only the interrupted call knew whether it had written its buffer, and the handler never returned to it. Runtimes were found only by the names of their functions.

**Fix.** The library [returns from the handler itself](../../crates/program/src/exit/finish.rs), and has the runtime's call come back to the ending instead of the program. The handler's frames are set aside meanwhile.
The call has 0.1 s. It is not resumed if frames of the program lie inside it, if the handler has called `exit` or has flushed that stream, or if it is opening a file.

C++ buffers are now [found by the name of their type](../../crates/os/src/elf.rs), which stripping leaves, in libraries too. For gfortran, `-lmpi_fortran` adds a note with the addresses.

**Test.** `a_write_that_a_handler_has_interrupted_is_finished_and_the_program_goes_no_further` and `so_are_those_that_are_stripped_too_or_hidden_in_a_library` in [output_at_crash.rs](../../tests/suite/diagnosis/output_at_crash.rs)
fail without the fix. `it_is_not_if_the_handler_has_flushed_the_stream_or_the_write_cannot_end` holds what must not get worse.

A loop that writes and flushes in all three languages was aborted by a timer at random. It lost lines in 7 of 100 runs before, and in none of 100 after, nor in 200 with static runtimes that were stripped. No file was damaged.

**Cost.** None while the job runs. Such an abort takes up to 0.1 s longer, and an ending searches the constant data of each library that imports `writev` and `fileno`; not measured.
Only x86-64 resumes a call.

**Attacked.** A second reader had the handler use the interrupted stream. If it flushed and wrote again, old text was repeated; with a timer, 2 of 300 files were damaged. If it closed the stream and opened another,
which got the same address, that file got the wrong text in 35 of 300. Now a C or C++ call is resumed only if its registers show that it is writing what the buffer holds now, or copying to its end.
Neither has shown since, in 1,500 runs with such handlers. `a_handler_that_uses_the_interrupted_stream_has_no_line_written_twice` got 6 lines of 4 before.
The price is that the buffer is lost again if the signal comes elsewhere: in 4 of 556 runs in C and 20 of 556 in C++, against 9 of 256 and 3 of 128 before either fix. Fortran lost none of 128.

Nested handlers, signal stacks, `SA_SIGINFO`, code without frame pointers, a second thread, a full pipe, a waiting `read` and a fault inside the write showed no hang, and the program never went on.
A handler that uses the stream can still repeat text or wait for its lock by itself, before it aborts.

A third reader stepped through `fputs`, `fprintf`, `fflush` and C++'s `<<` and `flush`, and aborted at each instruction, beside a run that called `_exit` there. A handler that only aborted never got text twice or wrong.
But one that closed the stream and opened another still got the old file's text in the new one: at 36 of the 156 instructions of an `fputs` if it wrote as many bytes as had been waiting, and at 17 if the stream was buffered by lines.
So glibc's function that copies new text is no longer resumed. Only the write beneath it is, and the buffer is then saved as it stands. Neither shows now, and `fputs` loses its buffer at the same 27 instructions as before.
`a_file_that_a_handler_opens_gets_no_text_of_the_one_that_it_has_closed` and `a_handler_that_aborts_as_text_is_copied_saves_what_came_before` failed before.
The cost: the rest of the interrupted call's own text is not written, so a file can end inside a line. So it can if a handler has flushed and then added more than the interrupted write had.

A fourth reader aborted at each of 1,737 instructions of `fwrite` and C++'s `write`, with short, long and line-buffered text, and each file held a prefix of its text. At 449 the buffer was lost, which is the open issue.
With handlers that add a line or open another file, at 905 more, no text went to the wrong file. Some was repeated by the handler's own `fclose`, just as often when it then called `_exit`.
The known issue's test was changed with the fix, and is as strict: its old program now saves its line, `a_handler_that_aborts_as_text_is_copied_saves_what_came_before` holds that, and the new program loses it.
The two new tests passed 39 times on one core beside load.

**The copier's buffer is now saved as it stands.** If glibc's copier is the only function at work on a stream, nothing is resumed, so it does not matter what the handler has done. The buffer need only be in order.
It always is inside `memmove`, and anywhere in the copier if the stream is only for writing. `a_handler_that_aborts_as_text_is_copied_saves_what_came_before` has a case of each. The first is the known issue's old program, and both lost their line before.
That issue's test now aborts inside a flush, where the buffer is still lost.
Aborting at each instruction of an `fwrite` to a file that is only for writing (measured): a short text lost the buffer at 27 of 140 before and at none now; one that fills the buffer at 116 of 558 before and 88 now, which are in the flush. Every file held a prefix of its text.

A second reader aborted at each instruction of a long `fwrite`, in modes `w` and `r+`, with full and line buffering. Every file held a prefix of its text.
With a handler that first adds text or flushes, about 50 of 585 places repeated text, as many as before the change. There the handler uses a stream that is in the middle of a flush.

**Why running on is not safe.** Inside a flush, the buffer is the same before and after its `write`. The only evidence is the place in glibc's unnamed code, and running on from there has damaged files, as told above.
Comparing the file with the buffer cannot tell a repeated line from a written one, and cannot be done for a pipe.
A hidden, stripped libgfortran has no name, note or fixed layout to be found by. Its destructor is among the program's own, and nothing tells which it is. Running them all may remove files, or write a buffer that is in use.
Calling a function that was guessed from its bytes could do anything to the files, and another compiler's runtime cannot be flushed safely without knowing its locks.

**Stepping in place was weighed, and not built.** The library could run the interrupted flush one instruction at a time, and let it go on only if it comes to a `write` of just what the buffer holds. That would save the buffer wherever the `write` is still ahead.
But the evidence comes only after those instructions have run. If the handler has closed the stream, they store into freed memory, which may now be another file's buffer. To lose a buffer is better than that.

**A rehearsal in a copy of the process was built, and undone.** There those stores harm nothing. The copy had no descriptor but a scratch file in the place of the stream's, and ran the interrupted call to its end.
If what it wrote began with all that the buffer held, the rank saved the buffer as it stood. Aborting at each instruction, these lost a buffer (measured):

| Call | Instructions | Without it | With it |
|---|---|---|---|
| `fflush` | 259 | 78 | 0 |
| `fflush(NULL)` with two streams | 693 | 176 | 0 |
| A long `fwrite` | 583 | 88 | 0 |
| `fputc` that ends a buffered line | 291 | 98 | 1 |
| C++'s `flush` | 272 | 98 | 0 |
| C++'s long `write` | 273 | 114 | 0 |
| `fflush` that must seek | 281 | 98 | 98 |
| `fflush` of a wide stream | 586 | 385 | 385 |

A second reader found four bugs in it, and mended them:

| What showed | Cause | Mend |
|---|---|---|
| An aborted `fclose` of a stream from `fopencookie` wrote over another file, by its name or through a shared mapping | That stream has left glibc's list, so it was not seen, and the copy ran the program's functions | The copy's shared memory is read-only, and any system call but a write ends it |
| A class derived from `filebuf` passed its text on twice | Its `overflow` had done its part, and saving the buffer called it again | A buffer with an `overflow` of the program's is not rehearsed |
| A sandbox that kills at `clone` cost the rank all its unflushed output, and its status | The rank copied itself | A rank that has more filters of system calls than its parent does not. One in a container still does |
| An abort in a C++ `write` of 8 GiB took 1.57 s, and lost the buffer | The copy wrote all of it to the scratch file, which is memory | That file takes only as much as the buffer holds. The abort takes 0.05 s, and saves it (both measured) |

A third reader then found three more ways in which it damaged a file (all measured). None shows without it.

| What showed | Cause |
|---|---|
| A stream whose `codecvt` numbers its records wrote record 2 with the number 3 | The call had converted the text already, and saving the buffer converted it again |
| A program whose own `write` keeps a second copy of a file got a line twice there, at 7 of the 116 instructions that were tried | That function had done half its work, and saving the buffer called it again |
| `cout`, not tied to C's streams and stopped in a long write to a pipe, repeated its first line in 5 runs of 5 | The rest of that write began with what `stdout` held for the same descriptor, which cleared the whole call. The program put the address of `stdout` in a spare register; without that, none of 5 did |

Each could be refused by one more rule, but nothing shows that the rules would then be complete. A rehearsal tells what the call has yet to write to one descriptor. It does not tell what the call has already done, or which stream it works on.
To lose a buffer is better than to write it twice, so the rehearsal is gone, with its tests. The cost is the column "Without it" above.
`a_flush_that_has_yet_to_come_to_its_write_does_not_convert_its_text_again` in [output_at_crash.rs](../../tests/suite/diagnosis/output_at_crash.rs) got 2 lines of 1 with the rehearsal.

**A copy was tried for the hidden libgfortran too, and failed.** In a prototype it ran all of the executable's destructors, with every system call refused but `write`, `lseek` and `close`.
That saved 2 lines of 2, and kept a destructor from removing a file. But the program's own destructor wrote "run complete" to its open file, in a run that had aborted. Nothing tells that write from the runtime's.

**Reading the file back was tried, and failed.** A prototype wrote the buffer only if the file did not end in any start of it, which errs towards losing. It aborted at each of the 208 instructions of an `fflush`:

| The program | Lost | Saved | Written twice |
|---|---|---|---|
| Only aborts | 0 | 208 | 0 |
| Has written the same line before | 122 | 86 | 0 |
| First adds a note to the file with `write`, as handlers do | 0 | 178 | 30 |

**Still open.** [Runtimes that cannot be found](../unflushed-output.md), and [that buffer](../../tests/known/interrupted_stream_is_lost/README.md).

**The tests that the rehearsal changed** were read by somebody else, and are as strict. `saving.c` only has new names and new cases.
The known issue's test now flushes a wide stream and still fails. Its earlier case is an ordinary test, which demands the line exactly once.
