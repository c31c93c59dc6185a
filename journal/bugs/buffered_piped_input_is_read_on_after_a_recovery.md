# Reads of a pipe from Fortran's or Python's buffer are not seen

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A model reads a header before the loop, and a value in each step. After a recovery it read on, and ended with 90 for 78.

**Cause.** The header's read had drawn all those values into the runtime's buffer, so the pipe did not move.

**An attempt that was undone.** Emptying Fortran's buffer [gave right models wrong input](recovery_drops_fortrans_buffered_input.md).

**Fix.** gfortran begins each `READ` of standard input with `fflush(stdin)`, which resets that stream's offset. A pipe has no use for the offset, so the loop puts a mark there.

**Test.** `a_read_of_a_pipe_shows_even_if_fortrans_buffer_supplies_it` in [streams.rs](../../tests/suite/recovery/streams.rs), whose job was seen to fail without the fix.

**Cost.** In the loop, `ftell` of a piped `stdin` fails with `EINVAL` in place of `ESPIPE`.

## Still open

- **Any other buffer**, such as [Python's](../../tests/suite/recovery/keepers.rs). A read from it calls neither the kernel nor C's streams. It only moves an index in memory that the program has not protected, as any forgotten counter does.
- **Fortran's buffer**, if it held all the rest of a closed pipe before the loop. That takes a rest of at most 80 bytes. From outside the runtime, it looks like an input that was always empty.
  Telling them apart by whether unit 5 had met the end was tried, and undone: an independent trial showed that it refused a model which looks for an optional namelist. `each_pass_may_read_a_pipe_that_was_empty_from_the_start` holds that model.

In the resilient loop, [the keeper](../keeper.md) has since mended what is called open here.
