# The launcher kills a former spare's wrapper as it saves files, says nothing, and gives status 0

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/former_spares_wrapper_is_killed_with_status_0) is expected to fail. No fix has been tried.

**Symptom.** A wrapper saves its node's files after a crash. A spare takes a rank, crashes too, and the job finishes with a second spare. 30 s later the launcher kills the first spare's wrapper half way, and exits with 0.
It prints no word of that, since b5af02ea also removed the line "the job has finished without the ranks that are left".

**Promise.** P148. docs/recovery.md says that such a rank is killed, "but not its wrapper".

**Cause** (read). `has_running_worker` (cli/src/launch/rank_table.rs) covers only ranks that began as working ones and were never respawned. For any other, `finish_if_over` sends `Order::Finish`, which kills the wrapper too. So a respawned rank should have the same bug.

**Suggested fix.** Send `KillPrograms` for every stranded rank that no injected fault has hit, and wait for the wrappers.

**Last release.** The same.
