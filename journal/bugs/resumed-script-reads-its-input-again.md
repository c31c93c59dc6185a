# A resumed Python script took old lines of standard input for new ones

Cases: `resumed_script_reads_its_input_again`.

**Found by** the author of [the check of inputs](../same-input.md).

**How it showed.** A script that called `input()` in each step ended on 420 for 820 after a resume, with status 0.

**Cause.** Python had buffered the whole file, so the descriptor's place was its end in both jobs.

**Fix.** A commit asks `sys.stdin` for its place, as it asks C's streams and Fortran's unit.

**Test.** `nor_does_a_script_that_has_buffered_all_of_its_input` in [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** One Python expression in each commit, on a rank whose standard input is a file.

**Still open.** Python refuses to tell [while a script iterates](../../tests/known/resumed_script_iterates_over_its_input_again).
