# The two interfaces

## The problem
Shoal has a Rust API and a C one, and will have three Fortran bindings. The standard ABI has 664 functions, each
with a profiling twin, and most operations come blocking, nonblocking and persistent, with `int` and large counts.
Written by hand, one collective is twelve entry points. And all of it sits on a path that should take 300 ns.

## One table
`crates/mpi/abi.table` has a line for each call, and the build makes `mpi.h` and every exported symbol from it.

- **Large counts are derived.** Comparing each `_c` function with its twin showed that they differ only in three
  widenings (`int` to `MPI_Count`, `int` to `MPI_Aint`, `MPI_Aint` to `MPI_Count`) and in two callback types. Those
  became the kinds `count`, `displ` and `span`. `Type_get_envelope_c` and `Type_get_contents_c` have more parameters
  than their twins, so they are listed.
- **We expected 664 functions in MPICH 5.0.2's header and found 662.** It lacks `Psend_init_c` and `Precv_init_c`, and
  gives the plain forms an `MPI_Count`. We follow it, and list the two as well.
- **Directions and Fortran's kinds** (`logical`, `index`) are not in a C header. They were assigned by rules on
  the parameters' names. Nothing checks them yet where C cannot tell the difference: out against in-and-out, and
  `logical` against `int`. Read them over when the Fortran bindings are generated.
- A test hands the C compiler MPICH's header and then our declarations, so any difference is a compile error.

## One function for every form of a call
The untyped layer, `shoal::raw`, describes an operation as data: an `Action`. In `crates/mpi` an implementation
builds the action and gives it to its last argument, a `Mode`. The entry point passes the call's status or its request
there, so `MPI_Allreduce`, `MPI_Iallreduce` and both `_c` forms are one function. A persistent call would be one more
`Mode`, which keeps the action.

Making the blocking call a start and then a wait would have been simpler still. It takes two more locks for the handle
and one for the engine: 129 to 150 ns against 44 to 50 (the table below).

## Handles
A handle is 22 bits of index and 9 of generation, not a pointer. A freed or invented one is an error, and
`MPI_Comm_toint` is a cast. The price is that a stale handle is mistaken for a live one in the end, though [only after
very many others](bugs/stale-handles.md). Slots never move, so a look-up is one acquire load.

Measured on one process, on a busy machine (load average 25 on 32 processors), best of seven, in two runs:

| Call | ns |
|---|---|
| `MPI_Comm_rank` on `MPI_COMM_WORLD` | 4.4, 5.0 |
| The same on a duplicate, through the table | 5.1, 6.2 |
| `MPI_Send` to `MPI_PROC_NULL`: every check, and the runtime's lock | 44, 50 |
| The same before its helpers were forced inline | 61, 67 |
| `MPI_Isend` to `MPI_PROC_NULL`, then `MPI_Wait` | 129, 150 |

The runs differ by nearly as much as the inlining gained. The last row is the place to look next: a request
costs four lock round trips and a reference count.

## Errors
- A code is 7 bits of class and 7 that number one of the latest 127 texts of that class, which keeps it within `MPI_ERR_LASTCODE`.
  A repeated text gets its old code, or a loop of refused calls would push out the one that names the culprit.
  After 127 different errors of its class an old code gives a newer text.
- A panic ends the process, whatever the handler. Returning `MPI_ERR_INTERN` would be a lie: the engine might still hold
  the caller's buffers.
- `MPI_Waitall` goes on for up to a second after a failure, so that most often all buffers are free on return. Then it leaves the rest
  as `MPI_ERR_PENDING`: [going on for good could hang](bugs/waitany-outlasts-a-finalized-peer.md). It stops at once if the error is fatal. With `MPI_STATUSES_IGNORE` it returns the error itself, for the sake of its text.
- An error with no communicator is returned if either `MPI_COMM_SELF` (MPI 4) or `MPI_COMM_WORLD` (before) asks for that.

## Scopes in Rust
A request whose destructor waits is unsound, since `mem::forget` skips it. So the scope owns the list of requests and
waits for them, also when its body panics, and buffers are borrowed for the whole scope. The cost is that a buffer cannot
be read between its own `wait` and the scope's end. Nested scopes give that back.
