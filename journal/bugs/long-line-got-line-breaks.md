# A long line got line breaks

Cases: `long_line_gets_line_breaks`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A row of 3.6 MB came out as four lines.

**Cause.** Such a line is forwarded in pieces, and other ranks' lines came between them.

**Fix.** Other text for the same file waits for the line's end. To stop reading the other ranks would deadlock a rank that gathers its row from them, so their text is kept in memory.
Beyond 64 MiB of that the line is broken, and the launcher says so.

**Test.** `other_ranks_output_waits_for_the_end_of_such_a_line` in [streams.rs](../../crates/cli/tests/launcher/streams.rs).

**Cost.** Other ranks' output is late while one rank is in the middle of a line of over 1 MiB.
