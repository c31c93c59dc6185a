# `fork` deadlocks with a thread that makes a window under the program's own fork-safe mutex

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/fork_deadlocks_with_a_programs_atfork_lock) is expected to fail. No fix has been tried.

**Kind:** a valid program hangs, with no fault. New in 2863e0e2; the last release runs it right.

**Promise:** P38, P59 and P158.

**What happens:** A program under `MPI_THREAD_SERIALIZED` guards MPI with a mutex, and has called `pthread_atfork(lock, unlock, unlock)`. One thread forks to run a command
while the other is in its second `MPI_Win_allocate`. Both hang, with no error.

**Control:** The fork comes after that call.

**Cause** (read): `before_fork` in crates/os/src/quarantine.rs is registered with the first window, so it runs *before* the program's handlers. It holds `MAPPINGS`, with all signals blocked,
while those wait for the program's mutex. The mutex's holder waits for `MAPPINGS` in `cover`. Freeing a window and `impose` take that lock too.

**Suggested fix:** Hold no lock across a fork: let the child read a list that is consistent at all times. Registering the handlers as the library loads would mend most programs.
