# A closed standard output killed the rank

Case: `closed_stdout_kills_rank`.

**How it showed.** With descriptor 1 or 2 closed, a `printf` went to a socket of the library's, and SIGPIPE ended the rank.

**Cause.** New descriptors take the lowest free number, and nothing kept the library's above 2.

**Fix.** [Stand-ins](../../crates/os/src/descriptor.rs) fill the closed ones at the start of `MPI_Init`, and again before each later descriptor
is made. They fail a read or a write as a closed one does. A descriptor that still comes out below 3 is moved up.

**Test.** [closed_descriptors.rs](../../tests/suite/launch/closed_descriptors.rs).

**Cost.** Three system calls for each new connection, not measured. A program that closes a standard descriptor and much later expects `open`
to return that number may find a stand-in there; `dup2` and `freopen` work.

**Attacked.** A second reader read the change and reran the case, and found nothing.
