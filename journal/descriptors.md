# Descriptors above the limit on open files

**Problem.** A program can close the library's descriptors and open files on their numbers. [A check before each use](bugs/replaced-descriptors.md) cost four system calls a message, and still left a race.

**Choice.** Linux never hands out a number at or above the soft limit, but one that is open there works. So each descriptor [is moved there](../crates/os/src/file_limit.rs), with the limit raised for that one call.

System calls of one rank in one 8-byte allreduce, on two nodes of one rank with a soft limit of 1,024 and a hard one of 20,000 (measured by `perf stat`, 20,000 steps less a run of none):

| | `fstat` | `fcntl` | `prlimit` | `sendmsg` | `recvfrom` |
|---|---|---|---|---|---|
| Before | 3.0 | 1.0 | 0 | 1.0 | 1.0 |
| After | 0 | 0 | 0.04 | 1.0 | 1.0 |

Polls are left out, since their number depends on the wait. The time was not measured, as the machine was busy. Where the soft limit is the hard one, the check stays.

| The program | What is done |
|---|---|
| Raises its limit | Up to 8,192 numbers are left empty below the library's. `open` cannot fill them in 0.4 ms, so a reading of the limit is trusted for that long. Then the check comes back. A `dup2` aimed at such a number within that time is missed, as is a limit that is raised and lowered again unseen |
| Lowers it | The highest limit seen counts |
| Closes a connection | The library keeps a list of its numbers, or its next connection would get the number that the old one still uses |
| Uses `select`, or opens files in a thread | The limit is not raised once the number at seven eighths of it is in use, so `open` stays below it |
| Uses up its descriptors | Closing an idle connection no longer frees a low number, so up to 16 spare ones are kept, and one is closed with it |
| Sets its limit in a thread | `prlimit` swaps in one step, so a limit that was set meanwhile is seen and put back |
| Forks | A handler puts the limit back in the child. `posix_spawn` runs none, so a child that it starts in that moment keeps the higher limit |

`shoal run` raises the soft limit only to what its own processes need, which is 224 for a node of 64, so the ranks keep their room.

**Rejected, by reasoning alone.**
- Numbers just below the hard limit: at the usual 524,288 the kernel's table would take 4 MiB a rank.
- Reading the limit before each use: it would replace one system call by another.
- Moving them in a helper made by `clone`, which shares the descriptors and has its own limit. No thread could see the raised limit, but each connection would wait for the scheduler, and sandboxes may forbid it.

## Where the two limits are equal

Then there was no room, and each poll for a datagram cost an `fstat`. An 8-byte allreduce, as the median of its steps in us, in alternating runs on a noisy machine (measured, over a kernel bridge):

| | 2x1 | 2x16 | 4x4 | 8x4 |
|---|---|---|---|---|
| Checked | 14.7, 11.3 | 21.6, 20.0 | 25.1, 26.9, 19.6 | 44.6, 50.8 |
| Above a soft limit of 1,024 | 10.4, 9.5 | 16.6, 15.1 | 17.1, 20.1, 18.6 | 41.1, 41.9 |

Three pairs on 2x8 differed by only 0.1 to 1.8 us, and on bare sockets each `fstat` added 0.35 us.

**Choice.** A soft limit of 4,096 or more that equals the hard one is lowered by a sixteenth. Only the datagram sockets use that room, since connections could fill it. The program could count on only half of its limit before.

| Not chosen | Why |
|---|---|
| A mark that `fcntl` reads | It added 0.25 us on bare sockets. The cost is that of any system call |
| One check for each call of the library | It still leaves one for each socket and step, and gives another thread the whole call in which to replace a descriptor |
| High numbers below the limit | `dup2` can reach those |

## Room for all of them

That left the race for connections wherever the limits are equal, as in most containers and under many Slurm sites. Now the soft limit goes down by a sixteenth of the hard one whenever a descriptor finds no room,
to a quarter at the least. The gap is filled from its top first. A limit of 131,072 or more goes to 122,880.

| Not chosen | Why |
|---|---|
| Halving the limit at start-up | Most ranks need 50 numbers. And the first descriptor is made before the job's size is known |
| A thread's own table of descriptors, or `io_uring`'s | The program's threads send too, and sites forbid `io_uring` |
| Lowering the limit again after the program has raised it | It asked for those numbers. New descriptors take the highest free ones, and are checked |

Listeners and the node's memory are seldom used, so they take none of that room. Each use copies the descriptor above the limit, and checks the copy, which leaves no race.

With `--nofile=1024:1024`, `reopens_just_before_a_send` wrote to the program's socket before, and passes now. The older tests that overwrite the library's descriptors must now raise their limit first, and demand what they did.

**A regression.** Moving a descriptor closes the first, and for a file of `MPI_File_open` that released the program's `lockf` locks. Such a file now keeps both until it is closed.

**What is left.** Linux makes each new descriptor on the lowest free number, so for a few microseconds a thread that closes what it does not own can replace it. So it can between the check and the use,
if the program has raised its limit over the library's numbers or has used up its own. libfabric makes its descriptors itself.
