# A crash on a small signal stack saved no output

No case. It was found by running the Rust API's test in a release build.

**How it showed.** A Rust program that called `abort` died of SIGSEGV inside the library's handler, before its output was saved.

**Cause.** The library kept any signal stack that the main thread had, and Rust's runtime gives it one that is too small for saving.

**Fix.** One of under 64 KiB is replaced. Other threads keep theirs.

**Test.** `saving::a_crash_saves_output_though_the_program_gave_a_small_signal_stack`.

**Cost.** 64 KiB in such a process.

**Attacked.** A second reader gave the small stack to another thread, as Rust's runtime does to each. A crash there lost all output. So did `MPI_Abort` in the main thread,
since the signal that halts the other overflowed its stack, and the status became 139.

So no stack is replaced any more. Each handler [moves to a new one](../../crates/program/src/exit/stack.rs) unless it has 64 KiB, in whichever thread and whenever the program gave its own.
`so_does_one_in_another_thread_with_such_a_stack_and_halting_that_thread_does_no_harm` fails without that. It costs nothing until the process ends. A third reader compiled the crate for aarch64, and ran the few instructions for ARM by themselves under QEMU: they switch stacks, return, and let an unwinder through.
