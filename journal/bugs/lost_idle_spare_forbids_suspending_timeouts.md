# Once an idle spare's node is silent, `shoal suspend-timeouts` is refused

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/lost_idle_spare_forbids_suspending_timeouts) is expected to fail. No fix has been tried.

**Kind:** a valid command is refused.

**Promise:** P157, and P124: the loss of idle spares "only prints a warning".

**What happens:** the node of an idle spare falls silent, as in a loss of power. The job warns, and runs on. From then on the command fails with "node3 does not answer, so the timeouts are in force", in every run. Silence evicts nobody, so that lasts as long as the node is away, and no debugger can be attached. Each try also makes the job print, falsely, that those spares "answer again".

**Control:** with the spare running, the command succeeds.

**Cause** (read): `suspend` in crates/cli/src/status/suspension.rs excuses only nodes that have failed.

**Suggested fix:** excuse a node that has only idle spares, which have no vote.

**Last release:** has it too.
