# A rank that computed beside a pending write was taken to be deadlocked

Cases: `pending_file_write_is_called_a_deadlock`.

**Found by** a model that wrote none of the code, testing files and threads.

**How it showed.** With 70 files open, a job ended after 20 s with a proof of a deadlock. With fewer it got a false warning.

**Cause.** The thread that makes a file's nonblocking calls answered deadlock probes for its process. And the list of the library's threads had 64 places, so later ones passed for the program's only caller.

**Fix.** Only the program's threads take part in such a probe, and the list grows.

**Test.** `a_rank_that_computes_beside_a_pending_write_is_in_no_deadlock` in [file_company.rs](../../tests/suite/files_and_windows/file_company.rs), and `any_number_of_threads_are_known_to_be_the_librarys` in [process.rs](../../crates/os/src/process.rs).

**Cost.** A true deadlock that runs through a nonblocking call on a file gets no warning before its deadline.
