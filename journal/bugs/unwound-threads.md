# A thread that was unwound inside a call hung its job

No case. MPI leaves all of these undefined, but each hung every rank, with no error.

| How it showed | Cause | Fix |
|---|---|---|
| A thread was cancelled while it was in a call, or just before. On several nodes, the rank's next call never returned | `recv`, `sendmsg`, `connect` and `close` are points of cancellation, and the thread went with the engine's lock | A call [puts cancellation off](../../crates/os/src/unwinding.rs) until it returns or calls the program's error handler |
| A user's operation threw an exception that its caller caught, or called `pthread_exit` | The collective waited for the operation to return | A frame around the operation hears of the unwinding. The process says why and ends, so the others get an error |

The process cannot go on, since the engine holds the buffers of the call that was left, and those may be on the stack. An exception that nobody catches is printed as before.
`MPI_Reduce_local` uses no engine, and may still be left in these ways. The frame is written for x86-64 only.

**Left: `longjmp`.** The C library can run a handler for the frames that a `longjmp` passes (`_pthread_cleanup_push`), but it tells them by their addresses, and so runs it for a switch to a coroutine too.
An operation may switch and come back, so that would end valid programs. Until it comes back, nothing tells the two apart. It is [a known issue](../../tests/known/operation_leaves_by_longjmp/README.md).

**Test.** [cancelled_threads.rs](../../tests/suite/messages/cancelled_threads.rs). Its tests of a cancelled call and of an operation that ends its rank fail without the fix. The others hold what must not change.

**Cost.** Above `MPI_THREAD_SINGLE`, each call takes about 19 ns more: `MPI_Comm_rank` went from 7 ns to 26 (measured on a busy machine, without link-time optimisation). At that level it went from 5 ns to 6.
A thread that waits in a call cannot be cancelled, which for the deferred type was already so once it slept.

**Also tried,** on one node and on three. Leaving an error handler or an attribute's delete callback, by `longjmp`, an exception or `pthread_exit`, does no harm.
A rank that leaves a copy callback has not entered its `MPI_Comm_dup`, and the others wait for it as for any late rank.

**Attacked.** Two faults showed, and each has tests that fail without its fix.

- An exception out of `MPI_Comm_call_errhandler` or `MPI_Reduce_local` left its thread uncancellable for good, and a handler's own change of that state was undone.
  These calls use no engine, and now put cancellation off only to raise an error.
- Cancelling a thread of the asynchronous type that polled with `MPI_Iprobe` still hung or aborted its rank. A signal that is already on its way acts although cancellation has been disabled,
  so a call now makes the type deferred too. POSIX leaves such a program undefined. Since then, 8,000 such cancellations did no harm. With it, `MPI_Comm_rank` took 27 ns, measured as above.

No harm came from `backtrace` in an operation, which reaches `main`, or in a profiler's signal every 200 us. Nor did any from exceptions that an operation catches, in C++ or Python, even out of its own calls.
A thread that had disabled cancellation keeps it so. No build for another processor was tried.

**Attacked again.** Three faults showed with real ranks. Each has a test in `unwound.rs` that fails without its fix.

| How it showed | Cause | Fix |
|---|---|---|
| An exception out of the callback of an attribute or a generalized request left its thread uncancellable | The library has no paths for unwinding | The frame that surrounds an operation now surrounds these too. It enables cancellation if that was enabled before the call, and lets the exception pass |
| A thread with a pending cancellation never returned from `MPI_Init_thread`, and MPI could not be started again | Cancellation was put off only once the thread level was known | It is put off until then too |
| Cancelling threads of the asynchronous type that looped in `MPI_Comm_call_errhandler` hung their ranks | The first fix above left that call's locks unprotected. So were those that any failed call takes after its handler | Cancellation is put off for all but the handler itself. Since then, 6,000 such cancellations did no harm (measured) |

That costs two stores to a thread-local variable in each call above `MPI_THREAD_SINGLE`, which was not measured. A callback that leaves by `longjmp` is [a known issue](../../tests/known/callback_leaves_by_longjmp/README.md).
A pending cancellation did not cut short a fatal error in `MPI_Comm_call_errhandler` or `MPI_Reduce_local`. The latter does not defer the asynchronous type, but 6,000 such cancellations in it did no harm (measured).

**Attacked a third time.** Three threads ran copy callbacks that duplicated a communicator, called an error handler, and caught an exception out of a delete callback. They also ran generalized requests and failed calls.
Each thread kept its state of cancellation, whether enabled or disabled, and start-up kept the asynchronous type (measured). Callbacks in Fortran and in three threads of Python worked too.
By reading, an exception out of a callback restores the state but not the type, so a thread of the asynchronous type is left with the deferred one.
