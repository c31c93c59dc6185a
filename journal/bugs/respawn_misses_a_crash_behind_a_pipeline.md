# `--respawn` does not replace a rank that crashes behind `| tee`

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/respawn_misses_a_crash_behind_a_pipeline) is expected to fail. No fix has been tried.

**Kind:** a job that could recover waits for ten minutes and ends.

**Promise:** P125 and P106: `--respawn` replaces "a process that crashes". docs/recovery.md says that a pipeline hides a status only from Slurm and Hydra.

**What happens:** the ranks run as `bash -c './model | tee -a log'`. One is killed by SIGKILL. The launcher says that it "exited with status 0 without calling MPI_Finalize", and starts nothing. The job waits until `SHOAL_OUTAGE_DEADLINE` and fails: 4 runs of 4. A wrapper with any command after the program does the same.

**Control:** with `set -o pipefail` the rank is replaced.

**Cause** (read): `Session::ending` in crates/cli/src/launch/proxy/session.rs gives `Unfinalized` the wrapper's status, though `Wrapped` knows the program's. `RankTable::respawn` takes `Unfinalized(0)` for no crash.

**Suggested fix:** use `hidden_failure` there too, which also mends the message.

**Last release:** has it too.
