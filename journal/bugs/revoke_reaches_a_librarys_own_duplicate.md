# Revoking a communicator also revoked a C library's duplicate

Found by a model that wrote none of the code, testing the fixes to windows and revocation.

**How it showed.** A library duplicated a communicator into the context that an attribute pointed to. Its calls gave `MPIX_ERR_REVOKED` once the parent was revoked.

**Cause.** [Any such duplicate was taken for mpi4py's](python_allreduce_hangs_after_a_crash.md).

**Fix.** The key's delete function must also lie in mpi4py's module.

**Test.** `revoking_spares_a_duplicate_that_another_library_keeps_as_mpi4py_does`, in `tests/suite/interface/examples.rs`.

**Cost.** An mpi4py that is linked statically into the interpreter is not recognized, and needs `mpi4py.rc.fast_reduce = False`.
