# A frozen rank of an earlier job overwrote the next job's file

Found by a model that wrote none of the code, testing files.

**How it showed.** A machine froze inside a write. The next job synced and closed the file, and the machine woke and wrote.

**Cause.** The fence looked only for locks of this job's left-out ranks.

**Fix.** A lock's offset now names the job too. An open for writing lists other jobs' locks, and is refused if one of them stays.

**Test.** `a_file_is_refused_while_a_rank_of_another_job_is_stalled_in_a_write` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** Two more `fcntl` calls on rank 0. A healthy job's write of over 2 s looks just like a frozen one, so it also bars another job's open.
