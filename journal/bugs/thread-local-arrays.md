# A program's thread-local arrays overflowed the stacks of the library's threads

**How it showed.** The check of the promises ran a valid program with a work array for each thread, as OpenMP's `threadprivate` gives it. With 240 kB or more, ranks died of SIGSEGV in `MPI_Finalize`, with no fault.
So did each rank that took over its node's agent after a crash. With 224 kB nothing happened.

**Cause.** glibc takes a thread's copy of that data out of the stack that was asked for. The library asked for a fixed size, so its pulse thread was left with the least that any thread gets, and overflowed that as it decoded the agent's state.

**Fix.** `spawn_library_thread` asks glibc what it will take, and adds that. Every thread of the library starts there.

**Test.** `it_does_so_in_a_program_with_large_thread_local_arrays`, in [node_agent.rs](../../tests/suite/failures/node_agent.rs), has 4 MB of them while three holders crash. It failed before, and passed 20 runs of 20 after. The first program now ends well too, with and without a crash.

**Cost.** Each of the library's threads takes about 20 KiB more address space in other programs. Its copy of the arrays is private memory that it never uses, as before: the C library gives every thread one.

**Attacked** by somebody else, who found two more of its kind (all measured, on emulated nodes).

- With an array that is aligned to 2 MiB, `MPI_Init` could start no thread. glibc rounds three times to that alignment, so the stack now has room for that too.
- `GLIBC_TUNABLES=glibc.rtld.optional_static_tls=4000000` overflowed the launcher's threads, which inherit it. A keeper died when one of its nodes had, and that ended the job. They now get their stacks in the same way.

The tests are `it_does_so_if_such_an_array_is_aligned_to_a_huge_page` and `it_does_so_if_glibc_keeps_much_room_for_thread_local_data`, and both failed before. The cost is three times the alignment in address space for each thread.

Nothing else was found. With a rank killed, programs had 300 MB of such data, alignments from 8 bytes to 64 MiB, or the data in a plug-in. Aborts, exits and fatal errors saved their output, and so did Fortran with 48 MB of `threadprivate`.
The vigil, the thread that warns and a Rust program worked too. Under `ulimit -v`, a program with 300 MB ran in 1.4 GB, and in 1 GB had an error that named the limit.

**Those two mends, attacked.** A third reader had both at once: 3 MB that are aligned to 8 MiB, and 9 MB of reserve. Three jobs of 2x2 started, and their survivors outlived a killed rank.
