# The library wrote into a file that had taken the number of one of its descriptors

No case.

**How it showed.** A rank called `closefrom(3)` after `MPI_Init`, and then opened files. The library wrote 8 to 40 bytes into them, or mapped one as shared memory and died of SIGBUS.
A rank whose epoll set had been overwritten by `dup2` hung its job.

**Cause.** The library trusted the numbers, and took every failure of `epoll_wait` for a signal.

**Fix.** The descriptors that are read, written or mapped after start-up are [checked](../../crates/os/src/descriptor.rs) against their inode before each use: the bells, the alarm, and the two files of shared memory.
A lost bell is not rung, and lost memory fails the call. A rank that has lost its epoll set ends, as one that had lost a timer already did. Both now name the cause.

**Left.** Sockets are not checked. Their calls fail on a file, but succeed on another socket, and closing succeeds on anything. A check would add a system call to each frame,
and could not be complete, since the program can replace a descriptor between the check and the use. That gap remains for files too. It is [a known issue](../../tests/known/socket_is_taken_over/README.md).

**Test.** The last four of [closed.rs](../../tests/suite/closed.rs), whose cases each fail without the fix. By hand, each of a rank's 42 descriptors was overwritten in turn with a file, and none of those was written.

**Cost.** One `fstat` for each ring of a bell, each wake-up by a bell or the alarm, and each mapping. It was not measured.

**Attacked.** Linux gives all event counters and timers one inode, so the program's own `eventfd` passed for a bell, and the library emptied it. The bells and the alarm now carry `O_APPEND`,
which means nothing for them, and the check asks for it, at one more system call. One that the program has given that flag too would still pass.
No harm came to programs that close only their own descriptors, call `closefrom` in a forked child or after `MPI_Finalize`, or have seccomp refuse `fstat`.
The two files of shared memory are made by `memfd_create`, so no overlay can change their inodes.

## What else was tried

With real processes, and nothing was found.

- On one node and on three: `exec`, `daemon`, a `vfork` or `system` of 12 s, a crash that leaves a forked child, two interval timers of 50 us, no more threads, and `MPI_Finalize` while another thread receives.
  Threads with stacks of 32 KiB work, and those with 16 KiB crash.
- On two nodes: 4 KiB of `/dev/shm` and `/tmp`, and a time namespace for the job or for each rank.
- The launcher with its output full, closed, cut short or unread for 11 s, with lines of 50 MB, and with its input closed.
