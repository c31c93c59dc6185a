# Deadlocks and errors name their lines, and calls pay nothing for it

For a receive with a wrong tag, `shoal status` named neither the pair nor the tag, and no error had a source line. These choices were reasoned, and not built twice.

| Question | Chosen | Rejected |
|---|---|---|
| Where a call's address comes from | The thread that sleeps in the call is woken, and walks its own stack to the first frame outside the library | Storing the return address in every call. The recorder's records are full cache lines, and Fortran's address would be that of the binding. `ptrace`, which sites forbid and which reaches only one node |
| Who reads the debug information | `shoal status` itself; in a fatal error, the one rank that reports, after the report is out and for 0.5 s at most | Every rank, which would read the executable 32,768 times. Running `addr2line`, which compute nodes often lack |
| Who finds the cycle | The tool, from one question to each stalled rank | The engines, which would need a protocol and could end a job wrongly |
| A wait for a list | Is a deadlock only if no pending message of that rank can end | Following one message. `MPI_Waitany` would then give false cycles |
| Messages on a slow link | A rank with frames on their way is no suspect | Time alone |

## Crashes, exits and unfinished work

A crash, an `exit`, a forgotten request and a forgotten message named no line. After a crash the report even gave that of a survivor's barrier.
The same walk of the stack now runs in the signal's handler, in the exit handler and in `MPI_Finalize`. A lease in the node's memory lets only one rank of each node do it, since all often stop together.
The last two mistakes are warnings, as such programs run under other libraries. Three endings still name only the rank: SIGKILL, a return from `main`, whose frame is gone, and the library's running out of memory.
A message of floats that is received as doubles is not noticed, since messages carry no types.

## What it costs (measured)

An 8-byte allreduce on 16 unbound ranks of a quiet machine, in nanoseconds, in alternating runs of 3 s. A counter in place of `_Unwind_Backtrace` showed that rank 0 never walked its stack in any of them.

| | Runs |
|---|---|
| Without `-g` | 1206, 1289, 1156, 1147 |
| With `-g` | 1230, 1232, 1190, 1218 |
| With `-g`, while `shoal status` looks | 1179, 1175, 1174, 1160 |

## Suspending timeouts

`SHOAL_TIMEOUTS=off` already had every path. A word in each node's control block now turns it on for a time, and the agent and the engines read that at each tick.
So it outlasts a change of the agent's holder, which a debugger causes by stopping it.
The tool tells every node itself, and takes the order back if a living one does not answer. Gossip would have reached more nodes, but could not say when all had heard.
