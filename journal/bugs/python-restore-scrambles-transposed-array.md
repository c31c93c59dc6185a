# In Python, a restore scrambled a transposed array

Found by a model that wrote none of the code, testing the resilient loop. Case: `python_restore_scrambles_transposed_array`.

**How it showed.** Bytes in Fortran's order were restored into C's.

**Cause.** A checkpoint has only bytes.

**Fix.** `protect` refuses another order or type under a name, and a masked array. Saving the layout would have changed the format.

**Test.** `python_refuses_an_array_that_a_restore_would_not_bring_back` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** Such a program must protect a copy.
