# `--respawn` does not replace a rank that crashes behind `| tee`

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** a job that could recover waits for ten minutes and ends.

**Promise:** P125 and P106: `--respawn` replaces "a process that crashes". docs/recovery.md says that a pipeline hides a status only from Slurm and Hydra.

**What happens:** the ranks run as `bash -c './model | tee -a log'`. One is killed by SIGKILL. The launcher says that it "exited with status 0 without calling MPI_Finalize", and starts nothing. The job waits until `SHOAL_OUTAGE_DEADLINE` and fails: 4 runs of 4. A wrapper with any command after the program does the same.

**Control:** with `set -o pipefail` the rank is replaced.

**Cause** (read): `Session::ending` in crates/cli/src/launch/proxy/session.rs gives `Unfinalized` the wrapper's status, though `Wrapped` knows the program's. `RankTable::respawn` takes `Unfinalized(0)` for no crash.

**Fix:** if the wrapper exits with 0, the program's own status counts. Where the kernel does not tell that, it is 1.

**Test:** `a_rank_that_crashes_behind_a_pipeline_is_respawned` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Last release:** has it too.
