# A program that was built with a leak checker failed for the library's memory

No case. It was noticed in an attack on [the exported `exit`](exit-sent-freed-memory.md).

**How it showed.** LeakSanitizer reported 64 bytes after `MPI_Finalize`, and so changed the exit status. In Fortran it also reported each attribute key.

**Cause.** The library keeps these until the process ends, but kept no pointer to them.

**Fix.** It keeps one.

**Test.** `a_leak_checker_finds_nothing_of_the_librarys` in [fortran.rs](../../tests/suite/interface/fortran.rs), whose program is reported without the fix. Where the system does not let the checker trace the process, it checks nothing.

**Cost.** A lock and a word for each attribute key and generalized request that Fortran makes; not measured.

**Attacked.** A second reader built a C program that finalizes in an exit handler with AddressSanitizer. It was reported before the fix, and not after. A forked child that exits is still reported.
A third found one more report, of 80 bytes or more, and left it: if `main` ends with `pthread_exit`, glibc never destroys that thread's thread-local variables, among which are Rust's.
