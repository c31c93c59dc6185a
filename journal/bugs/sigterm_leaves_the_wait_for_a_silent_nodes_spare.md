# SIGTERM does not end the wait for spares if the missing node fell silent

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/sigterm_leaves_the_wait_for_a_silent_nodes_spare) is expected to fail. No fix has been tried.

**Symptom.** The model's handler sets a flag, which each step looks at. A node has frozen and was left out, and the loop waits for a new one to join. The operator sends SIGTERM to the launcher.
No step runs, so nobody sees the flag, and the wait goes on. If the rank has crashed instead (`CONTROL=1`), the job ends at once.

**Promise.** CHANGELOG.md and docs/recovery.md, "New spares": after a request to end, the loop waits for no new spares.

**Cause** (read). `may_lack_spares` (cli/src/launch/supervisor.rs) needs `has_open_crash`. A rank that is paused or cut off, or whose machine is lost, is no crash in the ledger.

**Suggested fix.** Count a rank that was left out, and is not yet replaced, like a crash. Or let the waiting ranks tell the launcher that they wait.

**Last release.** It waits there too. b691b076 ended the job, and b5af02ea brought the wait back.
