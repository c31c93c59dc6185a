# An exit handler could still make a rank send freed memory, or could not finish a collective

Cases: `exit_is_heard_too_late`, `exit_handler_cannot_finish_collective`. Both were left by [an earlier fix](exit-sent-freed-memory.md).

**How it showed.** Other ranks got success and wrong values if a handler called MPI and then freed a collective's buffer, or if a thread-local destructor
freed one after `main` had returned. So they did for a send too large to copy, and for one that a handler had started. And a correct handler that called a barrier
before it waited for a collective got errors.

**Cause.** Only sends got copies at the exit. For the rest the library had to guess whether the buffers would last. A return from `main` it heard of too late.

**Fix.** [Every send and collective moves onto copies](../../crates/engine/src/engine/finalize/parting.rs), with its loans and stages, and a result is copied back when the program collects it.
The comparing of buffers is gone. A request with no copy goes on only if the handler's first call names it. Requests that a handler leaves are moved when it returns.
The library also stands in for `__libc_start_main`, and so hears when `main` returns. The copying no longer needs `process_vm_readv`.

**Test.** [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs), with ten kinds of request. Its cases `returns`, `spoils_between_calls`, `starts_in_a_handler`, `meets_and_finishes` and `peeks` fail without the fix.

**Cost.** One branch for each request that is collected; not measured. An exit copies up to 1 GiB where it was 64 MiB, but within half of the node's free memory. It does not look at a cgroup's limit.
Beyond that size, a status of 0 no longer lets requests go on. Stack traces have one more frame below `main`. Programs get the new export without being linked again.

**Still open.** [A case in which a handler must wait first](../../tests/known/exit_handler_cannot_finish_request/README.md).
Buffers that are freed before the library can hear [were mended later](sealed-collectives.md).

**Attacked.** A second reader found three faults that the fix had brought, and mended two older ones.

| What broke | Now | Test in [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs) |
|---|---|---|
| A collective whose buffer was freed before `exit(1)` gave the others wrong data if a handler called a barrier. It had given an error | That part is undone, so a correct handler that calls a barrier before it waits gets errors again | `spoils_and_exits` |
| Under `ulimit -v`, a correct program ran out of memory in the copying | The request gets no copy | `large` |
| The copies could pass a cgroup's limit (read, not staged) | [Both versions of cgroups](../../crates/os/src/room.rs) count, also for `shoal doctor` | A unit test on made-up files |
| A pending receive wrote into memory that a handler had freed and used again | Receives move too, unless they are freed or partitioned | `reuses` |
| After `errx`, a thread-local destructor could free a buffer that was then sent | The library also stands in for `__cxa_thread_atexit_impl` | `gives_up` |

The four cases were seen to fail before. So was `vast`, before the first fix. That it now gets an error with status 0 stays, since wrong data was worse.
The cost is one more destructor for each thread-local variable, a walk of the stack as each runs, and a branch for each request that is freed; not measured.

The new export is needed, and its test still compares exactly. A program with a pending sum, a handler and a forked child ran right with ld.bfd, gold, lld and mold, with and without PIE,
with `-flto`, `-pg`, `--coverage` and `perf`, under gdb, and with another `__libc_start_main` preloaded on either side. Without the child, valgrind and the sanitizers report nothing of a new kind.
One change shows: a program that is linked with Shoal but calls no MPI now needs the library, which `--as-needed` used to drop.

**Attacked again.** A third reader had every rank exit at a random moment with 22 requests of all kinds pending, some on interleaved parts of one array. A handler readied a partition,
collected them in three ways and restarted the persistent ones, also beside a thread in blocking calls. All 72 runs were exact, in three sizes and three layouts.
Thirteen ways to end gave the right sum with a request pending: with children of `fork` and `vfork`, from other threads, from a signal handler, a coroutine and an exit handler, by `pthread_exit`,
cancellation, `quick_exit` and an exception, and after `dlclose`. They ran with and without PIE, with a static C++ library, through `dlopen` and under AddressSanitizer.
With `-static-libgcc`, unwinding `main` by `pthread_exit` or cancellation aborts, as the first does without Shoal.

Two things broke. A constructor that called MPI [could hang](loader-lock.md). And where the program had the C library's `exit`, as after `dlopen`, every thread-local destructor ran before the library heard.
Now one of the library's is put first at a thread's 1st, 2nd, 4th ... hand-over of pending work. It cannot know the status, and takes it for 0, since taking it for a failure gave correct programs errors.
`a_program_that_has_the_c_librarys_exit_is_heard_before_its_older_thread_local_destructors` holds both. It costs such a program 32 bytes for each doubling.

**A checksum was weighed, and not built.** The sender would sum a buffer as its send is posted, and compare before the last byte leaves. With single copy no byte leaves: the receiver reads them, so the sum must travel and be compared there.
Elsewhere a second reading proves nothing about the bytes that were sent between the two, and faults if the buffer has been unmapped. So the sum belongs at the receiver, with a new field in the envelope.
That is no small change, and would leave reductions as they are. It [was built later](seals.md).
