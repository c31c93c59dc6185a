# `MPI_REPLACE` tore a derived type of `MPI_WCHAR`

Found by a model that wrote none of the code, testing the real system.

**How it showed.** Fetched values mixed the bytes of two writers.

**Cause.** A type that no reduction applies to was changed byte by byte.

**Fix.** The size of an element then comes from the type's signature.

**Test.** `wide_characters_are_replaced_whole` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** None.
