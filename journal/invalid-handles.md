# Invalid handles and unsupported calls

## A collective with no communicator
**Problem.** A rank that gave a collective a null handle, and ignored the error, could have its next call matched with the one that it had missed.
[Counting such calls](bugs/stray-collectives.md) caught most cases. Where every member had made as many, sums of different rounds were still added, with success.

| Option | Verdict |
|---|---|
| Count them, and have the members compare | Removed. It left that wrong answer, and one rank's slip could bar recovery for good |
| Revoke the world | Tried earlier: 46 of mpi4py's tests failed. It does nothing for the other communicators |
| **End a job of several ranks, under any handler** | Kept. MPI calls the program erroneous, and lets the error be fatal |

Six counters, the hidden barrier, the gaps in the calls' numbers and three kinds of agreement went with the counting.
`engine/src/engine/missed.rs` stays, since it keeps the place of a call whose communicator is valid and whose other arguments are not.

**Cost.** Two of mpi4py's tests are [excused](../tests/mpi4py/excused.txt).

## An unsupported collective
It was counted too, so a member in another call heard of it only at that rank's next collective.
To close the communicator would fail the programs whose ranks all try `MPI_Win_create` and do without.
It is now a barrier with a signature of its own. Each such call is a blocking collective, so a valid program allows the wait.

## An unsupported call that nobody checks
**Problem.** MPI returns errors on files unasked. A valid program that looked at no code wrote nothing, and ended with status 0.

The library cannot see a program compare a code with `MPI_SUCCESS`. So to fail `MPI_Finalize` after any unsupported call would fail those that check and do without.
It ends the job on the two signs that it can see: the handler is one that the program never chose, or the program uses a handle that it was never given.

**What is left.** A program that asks for error codes and then ignores them can still end with status 0, as it can after any other error that [loses no rank or message](finalizing.md).

## Tests that were replaced
Nine cases of `rejections.c` held that ranks go on after such slips, or may leave while the hidden barrier waits. Those in their place demand that the job ends,
for the same 14 kinds of call, and that a job of one rank goes on. `interface.c` tries its stale handles on a send and not on a barrier.
Where `other_calls_go_on` and `failed_start` used a null handle to make a call fail, they use a valid one of the wrong sort.
