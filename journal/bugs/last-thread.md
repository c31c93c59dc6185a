# A rank whose last thread had ended lived on

No case. A check of the promises found it.

**How it showed.** A rank's last thread called `pthread_exit`, which POSIX makes an `exit(0)`. The others waited until `SHOAL_DEADLINE`, and an exit handler that would have finalized never ran.

**Cause.** The library's threads kept the process alive, and its pulse beating.

**Fix.** When the thread that initialised ends, another starts, which counts the threads ten times a second. It calls `exit(0)` once only the library's are left (`program/src/exit/vigil.rs`). That needs `/proc`.

**Test.** `a_rank_exits_when_its_last_thread_ends_and_not_before` in [output_at_exit.rs](../../tests/suite/diagnosis/output_at_exit.rs) hangs without the fix.

**Cost.** That thread, only in a process that outlives the thread which initialised and has yet to finalize.
