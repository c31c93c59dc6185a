# Launches with different arguments joined as one job

Case: `reused_job_name_mixes_two_commands`. Found by a model that wrote none of the code, testing launches on several machines.

**How it showed.** Two machines ran `./day 1` and then `./day 100`, with one `--job`, in new containers. One machine's day 100 joined the other's day 1. The sum was wrong, with status 0.

**Cause.** Only marks on disk guarded against a reused name, and a new container has none.

**Fix.** Each launcher gives its ranks a hash of its command. A rank whose hash differs from rank 0's must have the same arguments, and an executable with the same name or contents, or [`MPI_Init` fails](../../crates/shoal/src/init/command.rs).
Comparing the commands at the rendezvous would be simpler, but refuses machines that differ only in a wrapper or a path. Launches that differ only in a variable or a file still cannot be told apart.

**Test.** `machines_are_one_job_only_if_their_commands_or_their_ranks_are_alike`, in `crates/cli/tests/launcher/machines.rs`. It fails without the fix. It replaces a test which demanded that such launches join.

**Cost.** A coupled job must give all machines one command. Under `--machines`, rank 0 reads its executable once.
