# An abort lost the output of static runtimes and of wide C++ streams

No case: the README listed these without a test.

**How it showed.** With `-static-libstdc++` every C++ file stayed empty, and so did any `wofstream`. With `-static-libgfortran`, an abort inside a statement lost that unit's
earlier lines, and a handler that aborted inside `call flush()` lost every unit. Unless `mpifort` had made the link, all were always lost.

**Cause.** An executable did not export the runtime's functions. Its frames could not be told from the program's, and it has no destructor of its own to close a locked unit with.

**Fix.** The library [refers weakly](../../crates/os/src/elf.rs) to the functions that it looks for, so linkers export them, and `mpifort` needs no special case.
`-lmpi_fortran` adds a function that marks where the program's code ends and the runtime's begins. If all threads have halted outside that, a locked unit is
[unlocked and flushed](../../crates/program/src/exit/fortran.rs). Wide buffers are found in the same search as the others.

**Test.** `a_static_fortran_runtime_is_saved_inside_a_statement_and_repeats_no_write`, `so_is_a_static_cpp_library` and `wide_cpp_streams_are_saved` in [output_at_crash.rs](../../tests/suite/diagnosis/output_at_crash.rs).
Each loses lines without the fix. By hand, gold and a stripped link with `--gc-sections` did as well for both runtimes, and `-flto` for gfortran's.

**Cost.** None while the job runs. An ending takes 20 ms more for each unit that is locked. Programs with a static runtime must be linked again to gain.

**Still open.** [Narrower losses](../unflushed-output.md).

**Attacked.** A second reader had the runtimes looked up in the executable's full table of symbols too, which mends `--exclude-libs` unless the file is stripped.
`so_are_static_runtimes_whose_symbols_the_link_has_hidden` holds it; the known case's C++ program lost both lines before. An ending now reads that table; not measured.

A third reader [mended stripped executables and libraries](interrupted-output.md), and found no harm from either fix.
