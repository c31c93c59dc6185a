# A program's thread-local arrays overflowed the stacks of the library's threads

**How it showed.** The check of the promises ran a valid program with a work array for each thread, as OpenMP's `threadprivate` gives it. With 240 kB or more, ranks died of SIGSEGV in `MPI_Finalize`, with no fault.
So did each rank that took over its node's agent after a crash. With 224 kB nothing happened.

**Cause.** glibc takes a thread's copy of that data out of the stack that was asked for. The library asked for a fixed size, so its pulse thread was left with the least that any thread gets, and overflowed that as it decoded the agent's state.

**Fix.** `spawn_library_thread` asks glibc what it will take, and adds that. Every thread of the library starts there.

**Test.** `it_does_so_in_a_program_with_large_thread_local_arrays`, in [agent.rs](../../tests/suite/agent.rs), has 4 MB of them while three holders crash. It failed before, and passed 20 runs of 20 after. The first program now ends well too, with and without a crash.

**Cost.** Each of the library's threads takes about 20 KiB more address space in other programs. Its copy of the arrays is private memory that it never uses, as before: the C library gives every thread one.
