# A commit missed the units of a Fortran library that Python had loaded

Found by a model that wrote none of the code, testing the clients.

**How it showed.** After a crash and a recovery the status was 0, but the records from before the confirmed checkpoint were zero bytes.

**Cause.** The runtime was sought with `dlsym`, which does not see one that came with a local library.

**Fix.** The runtimes are sought among all loaded objects, as at an abort, and each is served.

**Test.** `a_commit_writes_out_each_unit_of_a_library_that_was_loaded_locally`, in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** A recovery now closes the units that such a library has opened in the pass, as it does a program's.
