# A trial of the keeper

A model that wrote none of the code read the keeper, the gate, restarts and the saving of checkpoints, and then ran about 200 small jobs on one loaded machine. Times are from that machine.

## Found and mended

| What happened | Cause | Cure |
|---|---|---|
| Status 0 after a respawned rank's `MPI_Finalize` had failed, once in some 360 runs | A word to the launcher is dropped if another thread has the channel, so that a signal handler never waits. A newcomer's service thread reports the job's losses just as its first thread tells its number. The ledger excuses a newcomer with no number | The number is told before the channel is shared |
| Status 0 for any abort of `./model \| tee` under `mpirun --runtime-options recoverable`, in the release too | That launcher overlooks `PMIx_Abort`, and the pipeline hides the exit. With keepers every lost job ends by an abort | The rank that aborts sends `mpirun` SIGTERM |
| A hang, if a model was stopped before `MPI_Init` had returned. The release ended in 8.6 s | The launcher sees only the keeper, and the model's job has no failure detector yet | The keeper starts the model again after 7 s |
| With an idle spare, a hang if a keeper was stopped after the loop | The other keepers merely exited, and the spare waited as in an outage | They abort |
| Under restarts, a failed assertion was restarted until none was left | SIGABRT counted as a crash | It is final there. In the loop it is still a crash, since the release recovered from it |
| A program that set `SHOAL_SPARES` itself ran on all processes, with another result | Its keeper had started the job before | It is refused |
| 300 MB of piped input with no newline was not given again within 30 s | For each page, the keeper sought a line's end in all the rest | It seeks in that page. The job takes 7 s |
| `ld.so ./model` did not start | The keeper ran its executable, the loader, with the model's arguments | It uses the loader's |

The first was found by reading. The first guess, that survivors still listed the newcomer as an idle spare, was wrong. Dropping that one word with `strace -e inject` gave the very log and status that had been seen.
The race itself was not staged, and has no test.

## Left as it is

- A pipe is fed a line at a time: 200,000 lines took 3.9 s, where the release took 0.8 s for two million. Whole pages would be quick, but the set-up would then buffer lines that are the steps', and a recovery would give those again unnoticed.
- The children of a model whose keeper was killed wrote on after the hook had run. Nobody is left to end them.
- A checkpoint must fit the hard `ulimit -f`. With `ulimit -n 48` a commit is refused, where the release ran. Both errors name the cause.

## What held

- 24 jobs met a fault and then SIGTERM within 250 ms, under `shoal run` and Hydra. Each resumed from its last confirmed step or later, on the same bits.
- So did jobs that ended by an abort, `--timeout`, SIGHUP, a closed output, `mpirun`'s SIGTERM, or a lost or frozen keeper with no spare.
- A binary was replaced or removed during the run. A binary of the release ran on the new library, and each launcher ran the other's programs.
- `exit`, `error stop`, `stop` and Fortran's runtime errors were not restarted. The hook ran once for each restart, also with `--machines`.
- A token in each rank's environment was in no write or send of a job that took a spare.
