# A descriptor that got its file back lost its lock, and its copy's place

Cases: `recovery_splits_the_offset_of_stdout_and_stderr`, `recovery_drops_the_set_ups_lock_and_pid_file`.

**Found by** a model that wrote none of the code, testing the store.

**How it showed.** Standard output and error overwrote each other in one log, with status 0. A run's lock was free, and its pid file named a dead process.

**Cause.** Each descriptor was opened anew. And the first set-up's files took the places of the new one's, even if no step had written them.

**Fix.** Copies of a descriptor stay copies, and its locks are taken again. A file that only the set-up has made is the new set-up's.

**Test.** The first two in [continued.rs](../../tests/suite/recovery/continued.rs).

**Cost.** A lock that a held writer still has is not waited for, and so is not taken.
