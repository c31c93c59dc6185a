# Another thread's call turned off the check for a freed copy

Found by a model that wrote none of the code, testing Fortran. Case: `another_threads_call_turns_off_the_copy_check`.

**How it showed.** `MPI_Irecv` into a row received nothing while other threads polled.

**Cause.** Any call on any thread was taken for the completion of the request.

**Fix.** The copy is refused unless a call has finished with that very request, window or file.

**Test.** `another_threads_calls_do_not_hide_a_temporary_copy` in [fortran.rs](../../tests/suite/interface/fortran.rs).

**Cost.** A lock in each wait of a program that makes nonblocking calls without an interface; not timed.
