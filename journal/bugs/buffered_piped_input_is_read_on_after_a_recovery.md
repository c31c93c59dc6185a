# Reads of a pipe from Fortran's or Python's buffer are not seen

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A model reads a header before the loop, and a value in each step. After a recovery it read on, and ended with 90 for 78.

**Cause.** The header's read had drawn all those values into the runtime's buffer, so the pipe did not move.

**Fix.** None. Emptying Fortran's buffer was tried, and [gave right models wrong input](recovery_drops_fortrans_buffered_input.md).

**Test.** [The case](../../tests/known/buffered_piped_input_is_read_on_after_a_recovery) is expected to fail.
