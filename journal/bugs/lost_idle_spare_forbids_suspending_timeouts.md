# Once an idle spare's node is silent, `shoal suspend-timeouts` is refused

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** a valid command is refused.

**Promise:** P157, and P124: the loss of idle spares "only prints a warning".

**What happens:** the node of an idle spare falls silent, as in a loss of power. The job warns, and runs on. From then on the command fails with "node3 does not answer, so the timeouts are in force", in every run. Silence evicts nobody, so that lasts as long as the node is away, and no debugger can be attached. Each try also makes the job print, falsely, that those spares "answer again".

**Control:** with the spare running, the command succeeds.

**Cause** (read): `suspend` in crates/cli/src/status/suspension.rs excuses only nodes that have failed.

**Fix:** the command asks which nodes have no working rank, and only warns of those. The job no longer says that spares answer again while its timeouts are off.

**Test:** `timeouts_can_be_suspended_while_an_idle_spare_is_silent` in [debugging.rs](../../tests/suite/diagnosis/debugging.rs).

**Last release:** has it too.
