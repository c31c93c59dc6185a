# A crash on a small signal stack saved no output

No case. It was found by running the Rust API's test in a release build.

**How it showed.** A Rust program that called `abort` died of SIGSEGV inside the library's handler, before its output was saved.

**Cause.** The library kept any signal stack that the main thread had, and Rust's runtime gives it one that is too small for saving.

**Fix.** One of under 64 KiB is replaced. Other threads keep theirs.

**Test.** `saving::a_crash_saves_output_though_the_program_gave_a_small_signal_stack`.

**Cost.** 64 KiB in such a process.
