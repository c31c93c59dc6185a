# A join directory that the machines do not share shows only at the first crash

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/unshared_join_directory_is_found_at_the_first_crash) is expected to fail. No fix has been tried.

**Kind:** a stated rule is broken, start-up could tell, and the job is lost later.

**Promise:** P80: a bad setting is refused clearly. `SHOAL_CHECKPOINT_DIR` has such a check.

**What happens:** three machines get `--respawn --join-dir` on their own disks, as with a path in /tmp. The job starts without a word. At the first crash the new process "gives up: ... ticket: No such file or directory", and the job fails: 4 runs of 4.

**Control:** with a shared directory the rank is replaced.

**Cause** (read): only rank 0 touches the directory in start-up (`Ticket::issue`).

**Suggested fix:** after start-up's last fence, have each node look for the ticket, and fail or warn if it is not there.

**Last release:** has it too.
