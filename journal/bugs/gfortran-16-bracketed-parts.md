# With gfortran 16, a name for `(cells%salt)` sent wrong data

Found by [the matrix](../../tests/fortran/matrix), in its form `associated_bracketed_parts`.

**How it shows.** After `associate (x => (cells%salt))`, a blocking send of `x` gives wrong data with status 0, or crashes.

**Cause.** That version fills a descriptor of the whole cells, and never copies it to the name, which keeps whatever lay on the stack.

**Tried.** Refusing a selector in parentheses did nothing: the parse tree equals that of `associate (x => cells%salt)`, which is common and right.
At run time the call equals one that passes `cells`.

**Fix.** The plug-in also [reads the generated code](../../crates/mpi/fortran/plugin/src/code.rs). If the first store to a name's descriptor reads that descriptor, every MPI call with a buffer in the construct is refused.
That rests on no version number, and costs no further pass.

gfortran 13, 14 and 15 have the same fault (measured). With each, 4 cells of 4 are wrong or crash without the plug-in, and 8 of 8 are refused with it. So the matrix allows that refusal from 13 on.

**Test.** `a_call_is_refused_under_a_name_that_gfortran_16_never_sets`, on lines that this compiler printed. With `GFORTRAN` set to it, `make fortran-matrix CELLS=associated_bracketed` runs the real thing.
