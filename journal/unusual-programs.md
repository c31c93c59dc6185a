# Unusual programs that still fail

Why each of these [known issues](../docs/known-issues.md) stays.

| Program | Reason |
|---|---|
| A hidden library's `MPI_IN_PLACE` | It is the same call as one with an array that was never allocated. [The attempts](bugs/fortran-handed-on.md) |
| An exit handler frees a window that others still use | Until that call, it looks just like a handler that frees the window's memory, which a get would then read with success. [Holding the access back](bugs/window_freed_at_exit_fails_accesses.md) proves nothing, since one handler may do both, in that order |
| A write-protected receive buffer | The kernel's copies raise no signal, and the library's threads block them all, so that no handler of a crash runs there. MPICH 5.0.2 serves 8 such bytes, and fails 4 MB (measured) |
| An exit handler calls MPI before it waits for vast buffers | [Holding the send back](../tests/known/exit_handler_cannot_finish_request/README.md) would make the result depend on timing |
| A constructor waits for another thread's request | [A prototype](../tests/known/constructor_waits_for_a_thread/README.md) ended the hang, and wrote to freed memory |
| An operation or a callback leaves by `longjmp` | Nothing tells the library, and [a coroutine looks the same](bugs/unwound-threads.md) |
| A signal handler calls MPI | Calls need `malloc`, and glibc does not say who holds its lock. Guarding only the tables' locks would leave that hang |
