# A file with an MPI buffer did not compile with `-fcompare-debug`

Found by a model that wrote none of the code, testing Fortran. It was a regression, never released.

**How it showed.** "gfortran fails to print the parse tree", for a valid file.

**Cause.** That flag compiles twice, and gfortran prints no parse tree in the second pass.

**Fix.** The runs that the plug-in only reads leave the flag out.

**Test.** `a_file_is_checked_with_a_label_after_a_semicolon_and_when_it_is_compiled_twice`. Its file did not compile before.

**Cost.** None.
