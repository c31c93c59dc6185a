# Under `--respawn`, a script's second MPI program is refused

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/second_program_is_refused_under_respawn) is expected to fail. No fix has been tried.

**Kind:** a valid job is refused, with advice that the user cannot follow.

**Promise:** P125 and P80. docs/recovery.md: on one machine `--respawn` "needs no directory". The launcher otherwise lets a script run several programs in turn.

**What happens:** `shoal run --respawn -- sh -c './prepare && ./model'` fails in every run, with no fault, once the first program has done its work: "another job has used /tmp/shoal-join-XXXXXX as its SHOAL_JOIN_DIR; give each job a new one". The user named no directory.

**Control:** without `--respawn` both run.

**Cause** (read): the first program's `ticket` stays, and `Ticket::issue` (crates/shoal/src/init/ticket.rs) refuses a directory that has one.

**Suggested fix:** let a later program of the same launch replace the ticket. Mind that a respawn runs the script from its start, so its first program must not be taken for a spare. Or else say in the manual and in the error that `--respawn` serves one program.

**Last release:** has it too.
