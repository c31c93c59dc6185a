# A file with `x = 1; 10 end if` did not compile

Found by a model that wrote none of the code, testing Fortran. It was a regression, never released.

**How it showed.** "gfortran fails to print the parse tree", for a valid file with an MPI buffer.

**Cause.** The plug-in [moves such labels](labelled-end-if-turns-off-the-section-check.md) in a copy of the source, but looked only at the start of a line.

**Fix.** It [also looks](../../crates/mpi/fortran/plugin/src/printable.rs) after each semicolon outside strings and comments.

**Test.** `a_file_is_checked_with_a_label_after_a_semicolon_and_when_it_is_compiled_twice`. Its file did not compile before.

**Cost.** None.
