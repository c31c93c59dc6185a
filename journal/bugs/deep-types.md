# A datatype of very many levels overflowed the stack

**How it showed.** A type that was built as `next = struct(previous, field)` 200,000 times, or by as many calls of `MPI_Type_dup` and `MPI_Type_contiguous`, could be sent.
But `MPI_Type_free` and `MPI_Pack_external` died of SIGSEGV. 20,000 levels passed, on a stack of 8 MiB.

**Cause.** A definition, a shape and a signature each keep those that they were made from, and dropped them by recursion. The conversion to external32 recursed too.

**Fix.** All four are loops over a list.

**Test.** The two tests of "very many levels" in [datatypes.rs](../../tests/suite/messages/datatypes.rs), with 100,000 levels on a stack of 1 MiB. Both failed before the fix.

**Cost.** One small allocation in each conversion to or from external32. Time not measured.

**Attacked.** With real processes, and nothing broke. Three kinds of type with 100,000 levels, on a stack of 1 MiB, also went through `MPI_Get_elements`, `MPI_Status_set_elements`, `MPI_Type_get_contents` and reductions.
