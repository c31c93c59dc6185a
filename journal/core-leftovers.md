# Why these issues of the core stay open

Each was read again. No code was tried for any of them this time.

## No fix keeps the other promises

| Issue | Reason |
|---|---|
| A cut-off rank's abort ends its side; the fifth shrink is refused; `MPI_Waitany` outlasts a finalized peer | Two promises collide, in [the first](bugs/cut_off_abort_ends_its_side.md), [the second](bugs/fifth_shrink_is_refused.md) and [the third](bugs/waitany-outlasts-a-finalized-peer.md) |
| An agree gives some ranks its result, and others no quorum | The last message of any protocol can be lost, and the call must return in 30 s. Its repeat gets the result |
| A fault in the other group waits for a late leader, or fails a healthy one | [The same history goes on as a valid call](bugs/guesses-about-a-late-leader.md) |
| `MPI_Comm_create_group` fails for a lost outsider if a member is 7.2 s late | The parent is closed, so a member that has had its error may never come, and looks like one that is late. A program that acknowledges the failure is waited for |
| A tested request, or calls that cross in a process with threads, wait for the deadline | The program may yet cancel, or another thread may yet call |
| A rank of a mismatched neighbourhood collective succeeds with exact data | Only a barrier could tell it, and the call must wait for neighbours only |
| A valid call is refused after an invalid one | An invalid group or label does not say which call the others are in. To guess could match two different calls |
| `MPI_Sendrecv` blocks after 4 MiB | Memory is bounded |

## A fix may exist, and was not tried

| Issue | What it would take |
|---|---|
| An invalid call fails a slower rank's valid call before it | An error that carries the number of its call, and a closed communicator that still finishes earlier ones |
| Nothing at run time checks that a node's ranks claim equal staging | Telling that from a mismatch of calls, which has its own error. The checker proves it of plans, and the simulator gives unequal claims different memory |
| Tens of thousands of persistent collectives run out of mappings | One mapping for many shadows. Measured on two ranks of a node: a small sum takes one mapping, and 35,000 ran with no error. The kernel's limit is in the manual |
| An agent blocks in the allocator | [It has never been reproduced](bugs/suspicions-launcher.md) |
| `MPI_Comm_create_group` against a neighbourhood collective, by way of a third rank | [A probe that follows the chain](bugs/crossed-calls.md) |
| Errors that are late with tens of thousands of agreements, communicators or exchanges, and creations that outlast the tables of past calls | Work for each that does not grow with the rest, and tables without bounds |
