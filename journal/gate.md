# The gate: no lease, no instruction

Figures are measured on one shared machine with emulated nodes, unless marked *simulated*.

## The problem

A rank that is paused or cut off is left out after 7.2 s, and a spare takes its files. But it may still run. The library used to replace its descriptors once it *knew*
that it was left out, which is too late for a rank that writes as it wakes, or while it is cut off. Two known issues showed that, both with status 0: a series with lines
twice, and a result that was emptied. [Their entry](bugs/left-out-rank-appends-its-stale-buffer.md) said that no fix was possible, since nothing of the library's runs between a pause and the program's next `write`.

That overlooked the kernel. A timer fires while its process is paused, and its signal is acted on before the next instruction.

## What holds the threads

The measure is stale writes. In [gate.c](../tests/programs/gate.c), about ten threads write a byte every millisecond. Half of them block every signal, most live for only 40 ms, and
a handler of `SIGALRM` writes too. The first four ways were tried in a small program without MPI or that handler, which counts writes from 0.5 s after its lease's end. Each cell is the range of five runs.

| Way | Cut off | `SIGSTOP`, then `SIGCONT` | Freezer of cgroup v1 | Of v2 | Why not |
|---|--:|--:|--:|--:|---|
| A thread looks at the lease, and stops the process | 0 | 3 to 44 | 9 to 19 | 5 to 12 | It races with the others as they wake. A keeper that kills its child has the same race |
| One timer sends `SIGSTOP` | 0 | 3 to 9 | 0 to 6 | 0 | `SIGCONT` discards a pending stop. And somebody must continue the process, without undoing a user's stop |
| One timer sends `SIGKILL` | 0 | 0 | 0 | 0 | The simplest, and tight. But every outage or suspension of 3 s would cost a rollback, or one of the restarts |
| A timer for each thread, with a real-time signal whose handler waits | 876 to 906 | 494 to 540 | 482 to 552 | 499 to 534 | Threads block that signal, and it is taken from the program |
| The same with glibc's signal for cancellation | | 7 to 18 | | | Threads that were born since the last look have no timer |
| **That, and 64 spare timers for any thread** | **0** | **0** | **0** | **0** | Chosen |
| The last release, in the loop (one run) | 73,515 | 89 | | | |

The last three rows are gate.c itself. In the pauses of the chosen way the keeper stays stopped for a second longer, so only the gate can act. Its cut is the suite's test, and not five runs.
Five runs each with only the keeper stopped, and with the keeper killed, also gave 0.

**Why signal 32.** glibc removes it from every mask that a program sets, and refuses a handler for it. So it reaches every thread, and no program loses a signal. The gate's handler
goes in front of glibc's, which ignores a timer's signal. Signal 33 would do too, but two threads must be exempt, and a thread that blocks 33 makes `setuid` hang.

**Why spare timers.** Standing in for `pthread_create` fails in a library that is loaded late, as under Python. A timer that names no thread queues its signal for any. A thread that is held
has the signal blocked, so it takes only one, and each young thread finds one as it wakes or starts. Spare timers alone would do in a pause. But among running threads they are passed on
from one to the next, and one that hangs in a file system would end the chain (read from the kernel's rules, not run).

**What it costs.** The gate's thread looks every 400 ms, at the same instant as the heartbeats. That took 148 us a look in a quick build on a busy machine, or 0.04% of a core. No call of MPI has any new instruction.
A thread that *has* been held returns early from `sleep` or `poll`, with `EINTR`. Only `SIGSTOP` would avoid that. It needs a lapse, so an outage or a pause of about 3 s.

## The lease

The node's agent grants it: until 3 s after the time at which half of the electors were last heard, by heartbeats that brought no proposal to evict the process. It goes into a word of the node's block, which the keeper's
heartbeat copies to the page that it shares with its model. So a keeper that is stopped renews nothing. The model's own job cannot grant it, since that counts killed peers as dead, and so keeps its quorum.

A majority holds a proposal before it is carried. So no lease outlasts the *first* news of an eviction by more than `LONGEST_LEASE`, 3.5 s. The simulator asserts that at every turn of every agent, in all its tests.
The keepers wait that long before a pass, unless all who were left out are confirmed dead. Under `SHOAL_GATE` the agent holds back decisions instead, which also serves `MPIX_Comm_ishrink`.

**The older lease had a hole.** "It hears half of the electors" is not enough. Of four nodes, D is cut off. C votes to evict it, and before it hears the result the cut moves, and leaves it with D. A and B are now a majority of three, and evict C too.
C and D hear half of the four that they know of, and were sure of their membership for good, so they could go on changing MPI's files. Doubt and the lease now also count the electors that a pending proposal would leave.
[A test](../crates/agent/src/tests/leases.rs) moves the cut at each packet of the vote, and failed for both before (simulated).

**The term.** A healthy node among 1,000 always had 2.16 s or more left (simulated). The prototype's lease lasted 6 s, which every recovery from silence would have had to wait for.

**A recovery from silence is 3.5 s slower** than in the last release: 3.5 and 3.6 s for a shrink that took 0.0. One from a crash is not. It is tempting to count the 7.2 s of silence towards the wait.
That is wrong for a node that comes back just as the job votes: it hears the others, and gets a lease, before they hear it. A sound way would be a notice in the failure log, raised when the node becomes a suspect, which
denies it a lease until a vote lifts that. The wait would then end before the eviction. It makes each hiccup of 3 s need a vote, and was not built.

**The gate is on from the loading of a kept model,** and not only in the loop. A rank that is still in its set-up can be replaced by ranks that are in the loop already, and set-ups empty files.
The price is that such a rank gets no error while it is cut off. It waits, and ends after `SHOAL_OUTAGE_DEADLINE`.

## Wrong guesses

- The word for the lease was first put in each process's line of the block, where it overwrote the life word. Every job failed in `MPI_Init`.
- The gate's own thread was held as it took leave of the launcher. `with_signals_blocked` restored its mask through glibc, which dropped signal 32 from it.
- Declared as `C-unwind`, the handler made each cancellation of a thread abort the process, since the library is built without unwinding.

## What is left

- Nothing holds a write that is already in the kernel, a process that the model has started, or a machine whose monotonic clock stops with it.
- A thread that blocks signal 32 by a bare system call is not held. Beyond 64 threads that are under 400 ms old, the rest run until the gate's thread has woken.
- A model dies with its keeper, but an instant after its node can see that keeper dead. Nobody waits for that instant, which a new pass must outlast by a vote and a start.
- Under `SHOAL_GATE`, a held thread may have a lock of the allocator that the agent needs. The rank then stays held, and is left out.
