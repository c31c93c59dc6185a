# A put of structs inside a node took ten times their size

Found by a model that wrote none of the code, testing the real system.

**How it showed.** 46 MiB of data took 492 MiB.

**Cause.** Every run of every element was listed.

**Fix.** In dense memory the selection shares the datatype's shape.

**Test.** `put_of_structs_takes_no_memory` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** None.
