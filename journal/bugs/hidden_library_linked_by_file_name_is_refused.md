# A stripped library that hides its symbols is refused if its link names `libmpi_fortran.so.1`

Found by a model that wrote none of the code, testing Fortran. It is open, and [its test](../../tests/known/hidden_library_linked_by_file_name_is_refused) is expected to fail. It ran right at 8e622f71, with GNU ld.

**How it shows.** The library gets the refusals of [one that is linked without MPI](hidden_in_place_is_refused.md). They name the remedy, `-lmpi_fortran`.
It takes a version script: a library that is only stripped runs right, also with `-Bsymbolic`, `-flto` or `--gc-sections`.

**Cause.** That link leaves out the object which reports a library's common blocks. And since Shoal's own [moved to `.bss`](user_of_a_fortran_library_does_not_link.md), GNU ld gives the library copies, as gold always did.

**Tried.** No way of defining a block served both links, with Debian 12's GNU ld.

| Definition | The hidden library imports it | A program links without naming MPI |
|---|---|---|
| In `.data`: global, protected or unique | Yes | No |
| In `.data` and weak, or in `.bss` | No | Yes |

The move is not undone, since the bug that it mended is worse: that took only a plain link with a library whose module uses MPI.
