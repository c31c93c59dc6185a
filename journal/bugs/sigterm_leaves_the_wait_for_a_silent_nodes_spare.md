# SIGTERM does not end the wait for spares if the missing node fell silent

Found by a model that wrote none of the code.

**Symptom.** The model's handler sets a flag, which each step looks at. A node has frozen and was left out, and the loop waits for a new one to join. The operator sends SIGTERM to the launcher.
No step runs, so nobody sees the flag, and the wait goes on. If the rank has crashed instead (`CONTROL=1`), the job ends at once.

**Promise.** CHANGELOG.md and docs/recovery.md, "New spares": after a request to end, the loop waits for no new spares.

**Cause** (read). `may_lack_spares` (cli/src/launch/supervisor.rs) needs `has_open_crash`. A rank that is paused or cut off, or whose machine is lost, is no crash in the ledger.

**Fix.** Ranks tell their launcher of every process that the job has lost, and SIGINT or SIGTERM ends the wait for any that is not yet replaced. So does one that came in the 10 s before a rank was left out, since no step ran then either.
Under `--respawn` the wait ends 30 s after the signal, since a new process would let the ranks act on it. Once the job has recovered, it may wait again.

**Tests.** The five whose names begin with `sigterm_ends_the_wait` in [spares.rs](../../tests/suite/recovery/spares.rs). The four new ones were seen to fail without the fix.

**Cost.** One more line from each rank to its launcher at a recovery. A job that outlives SIGTERM, and has a rank fall silent within about 2 s, does not wait for a new spare for that rank.

**Last release.** It waits there too. b691b076 ended the job, and b5af02ea brought the wait back.
