# Nobody kills a keeper that is saving

## The problem

A checkpoint in memory reaches the disk as the job ends. Three things cut that short: the launcher's 5 s, a keeper that left early under Hydra, and Slurm's default tracker, under which no keeper heard of the end at all.
Each lost all steps since the last copy on disk. The options below were reasoned, and only those chosen were built.

## The launcher

| Way | Why not |
|---|---|
| Hold the curfew while a keeper says that it is saving | A model that ignores SIGTERM goes on confirming, so the rescue is out of date at the kill |
| Have each commit wait for the disk once the job is asked to end | A mere warning would tie a healthy job to a slow disk |
| Wait `SHOAL_DEADLINE` for every keeper | A frozen one would hold the job for an hour |
| **A last call: the keeper kills its model, saves and ends. It says twice a second that it is saving, and 5 s of silence end the wait** | Chosen |

The last call is SIGCHLD. A launcher has no way back to a task of Slurm's but a signal, some trackers deliver that to wrappers too, and this is one that harms none.

## Slurm's trackers

Asking `scontrol` for the tracker misses `SignalChildrenProcesses`, and takes a call to the controller from every task. Always passing a signal on delivers it twice under two trackers.
So the task asks an idle child whether it has had the signal too. The shell that `shoal run` uses for this lives in a group of its own, which `proctrack/pgid` would miss, and a keeper under plain `srun` has no launcher to start it.

## Wrong guesses

- The vote before leaving did not mend the case under Hydra. A trace showed that the case's own `timeout -k 5` kills Hydra, with every byte written and one sync to go. A batch system does the same, so the next job now completes such a rescue, by the files' checksums.
- The task dropped its end of the signals' pipe as it finished. The handler then raised SIGPIPE, and handled that, for ever, in about one job of five.
