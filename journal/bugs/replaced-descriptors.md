# The library wrote into a file that had taken the number of one of its descriptors

No case.

**How it showed.** A rank called `closefrom(3)` after `MPI_Init`, and then opened files. The library wrote 8 to 40 bytes into them, or mapped one as shared memory and died of SIGBUS.
A rank whose epoll set had been overwritten by `dup2` hung its job.

**Cause.** The library trusted the numbers, and took every failure of `epoll_wait` for a signal.

**Fix.** The descriptors that are read, written or mapped after start-up are [checked](../../crates/os/src/descriptor.rs) against their inode before each use: the bells, the alarm, and the two files of shared memory.
A lost bell is not rung, and lost memory fails the call. A rank that has lost its epoll set ends, as one that had lost a timer already did. Both now name the cause.

**Test.** The third to sixth of [closed_descriptors.rs](../../tests/suite/launch/closed_descriptors.rs), whose cases each fail without the fix. By hand, each of a rank's 42 descriptors was overwritten in turn with a file, and none of those was written.

**Cost.** One `fstat` for each ring of a bell, each wake-up by a bell or the alarm, and each mapping. It was not measured.

**Attacked.** Linux gives all event counters and timers one inode, so the program's own `eventfd` passed for a bell, and the library emptied it. The bells and the alarm now carry `O_APPEND`,
which means nothing for them, and the check asks for it, at one more system call. One that the program has given that flag too would still pass.
No harm came to programs that close only their own descriptors, call `closefrom` in a forked child or after `MPI_Finalize`, or have seccomp refuse `fstat`.
The two files of shared memory are made by `memfd_create`, so no overlay can change their inodes.

**Attacked again.** Four ranks set `FD_CLOEXEC` and added `O_NONBLOCK` on every descriptor, closed them all in a forked child, and called `system`. Then 50 duplications and barriers with a late rank all succeeded (measured).
By reading, nothing in the library clears the flag, and a kernel that refuses it only loses the check.

## Sockets, and closing

**How it showed.** That fix left sockets out, to spare each frame a system call. The library sent its frames to a socket of the program's that had got such a number, and closed whatever was on any of its numbers.

**Fix.** Every socket has an inode of its own, so the same check now comes before each use of a connection, a listener, a probe, a doorbell, the agent's socket and the launcher's. Timers and epoll sets carry the bells' flag.
A descriptor that fails the check is not closed either. A lost connection counts as broken, so it is dialled again and its messages arrive. A rank that has lost a timer or an epoll set ends, and says why.
A poll that finds nothing is not checked, so one batch of events can be read from an epoll set of the program's before that end.

**Test.** The last three of [closed_descriptors.rs](../../tests/suite/launch/closed_descriptors.rs) fail without the fix. The first has the known issue's old program, with more checks.

**Cost.** Four more system calls for each message between nodes: one to send it and three to receive it. An `fstat` of a socket takes 0.16 µs (measured), so that is about 0.6 µs.
A ping-pong of 8 bytes between two emulated nodes could not resolve it on a busy machine: 8.1 to 9.2 µs before, and 5.5 to 9.3 µs after. Inside a node it stayed at 0.35 µs (measured, five runs each).

**Attacked.** Another reader found no valid program that fails, leaks descriptors or spins. Six ranks on three emulated nodes made 160 checked all-to-alls, and counted their descriptors and their idle second's processor time.
They did so in sandboxes that refuse `fstat` or `fcntl`, after a change of user, beside forked children that exit or call `closefrom`, and beside a thread that keeps opening and closing sockets, timers and epoll sets.
So they did while each reset its connections about 175 times, and after rank 0 was killed. The two sandboxes and the children were also tried under Hydra, with and without `-disable-auto-cleanup`.
The three tests passed 40 times on three cores and 40 on one. Their program gave the same outcome in 960 runs, ten at a time, half of them on one core, and with pauses of up to 9 s put into it.

**Why the rest seemed to have no fix,** until the descriptors were [put above the limit](../descriptors.md). The program can replace a descriptor between the check and the call, and Linux has no call that does both.
A copy of the descriptor has a number too. A private table of descriptors would serve only the library's own threads, but the program's threads send as well. Standing in for `close` and `dup2` would miss bare system calls and the C library's own.
And event counters, timers and epoll sets have no inode of their own. Whatever flag marks ours, the program can set on its own.

**The tests that this changed** were read by somebody else. Those of the transport only reach their sockets in another way, and are as strict.
The known issue's test stages a narrower moment and still fails. Its earlier case is now an ordinary test in [closed_descriptors.rs](../../tests/suite/launch/closed_descriptors.rs), which demands more.

## What else was tried

With real processes, and nothing was found.

- On one node and on three: `exec`, `daemon`, a `vfork` or `system` of 12 s, a crash that leaves a forked child, two interval timers of 50 us, no more threads, and `MPI_Finalize` while another thread receives.
  Threads with stacks of 32 KiB work, and those with 16 KiB crash.
- On two nodes: 4 KiB of `/dev/shm` and `/tmp`, and a time namespace for the job or for each rank.
- The launcher with its output full, closed, cut short or unread for 11 s, with lines of 50 MB, and with its input closed.
