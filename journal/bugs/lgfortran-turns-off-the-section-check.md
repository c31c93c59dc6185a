# With `-lgfortran`, a halo sent freed memory

Found by a model that wrote none of the code, testing Fortran. Case: `lgfortran_turns_off_the_section_check`.

**How it showed.** A persistent send of a row, without an interface, sent another row with status 0.

**Cause.** The library's stand-ins for gfortran's packing lost to a libgfortran that came first in the link.

**Fix.** `blocks.c` defines them in the program itself. If a static libgfortran still wins, calls without an interface are refused.

**Test.** The cell `row/only/persistent/none/lgfortran` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
