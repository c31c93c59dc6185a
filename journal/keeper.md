# After a fault every rank is a fresh process

## The problem

A survivor used to jump back into its pass by `longjmp`, while a spare came from `MPI_Init`. Detectors tried to make the two alike, and each had holes.
With one ordinary fault and status 0, a set-up that adds to a static variable gave 1290 for 990, Python read on in a buffer of its standard input, and a spare took a role that a variable had chosen for another.

## The options

| Way | Verdict |
|---|---|
| More detectors | No detector sees a static variable |
| A survivor executes itself again | A second `MPI_Init` failed under three launchers of four, nothing watches for faults meanwhile, and a crashed rank cannot do it |
| A snapshot by `fork` | A child hung in libgomp once a parallel region had run, and file offsets are shared |
| The launcher restarts all | Only under Shoal's own launchers |
| **The launched process becomes a keeper, and the model is its child** | Chosen. It is inside any wrapper, under any launcher. The keepers are an ordinary job, so votes, spares and joining stay as they were |

## Decisions inside it

- **The keeper is a library function,** entered by the constructor, by Python's import, or else at the loop. To enter at the loop always would run every set-up twice, with no fault.
- **The model moves the checkpoint's bytes, and the keeper only holds them.** In the prototype the keeper shipped them, which took a bound rank's core in each commit.
- **A program may name the loop and never enter it,** as the tidal example does. So before the loop only a failed start-up is repeated, unless some rank gets there.
- **The first thread attends to the model, and a second makes the blocking calls.** With one thread, a keeper in a fence could not pass on a signal.
- **Every keeper holds all birth records,** as rank 0's environment and each other's difference from it. With a partner alone, a job that could go on from the disk would have lacked them. They and the fences are sealed by AES-GCM, since channels only authenticate.
  The price is memory if a wrapper gives each rank long variables of its own.
- **A pipe is fed through a pipe of one page,** which is writable only when empty. So the keeper knows what was read without polling. It looks ahead by `tee`, and so takes nothing that the model has not.
  To replay from the position at a commit was rejected: a reader with half a line in its buffer would go wrong in silence.
- **The speaker of a failed job is found by votes,** and not on a shrunk communicator. A shrink tells the launcher that the loss was recovered from, which changes the job's status.
- **The model takes the keepers' measurements of the links,** so a restart does not repeat them.
- **After an outage the keepers send each other 128 KiB.** Only their job can leave a node out, and their short messages would pass a link that drops full packets.

## One keeper for each rank, or for each node

Each launched process must stay in any case, since its launcher waits for it. One keeper for each node would thus save the engines of the others, but no process. It was not built.
Its least cost was imitated by an idle job of one process on each node, beside a model with no keeper.

Measured on one machine of 32 cores, 8 emulated nodes of 4 ranks, with `bench/checkpoints.c`, against 534e97cc in turns:

| | 534e97cc | Keepers |
|---|--:|--:|
| From a killed rank to the next step, 8 kB of state, ms | 95, 120, 164 | 298, 347, 366 |
| The same with 48 MiB | 432, 467, 551 | 667, 800, 874 |
| A model with 48 MiB of state and one commit, proportional set size, MiB | 150.3 | 150.1 |
| A keeper, likewise | none | 1.7 |

A killed rank costs 0.2 to 0.3 s more, and under a second in all. That leaves out the interval that the proof repeats, and a real model's set-up.
These are from one pair of runs. The other two pairs ran out of time before they came to that part.

**The step time is not settled.** The host was short of cores during all six runs, and the same leg of 500 steps, without any keeper, took from 0.2 to 9 s.
In the calmest run a leg took 184, 196 and 584 ms in the loop, 164, 165 and 404 ms with no keeper, and 170, 183 and 209 ms beside one idle process for each node. That shows neither a loss of 2% nor its absence, and must be measured again.
An idle keeper woke about 7 times a second, and the one that runs its node's agent 23 times. They took 0.05 to 0.4% of a core (four keepers, on a loaded machine, in a lightly optimised build). They share their ranks' cores.

So one for each rank was kept on the grounds of memory and simplicity alone: 1.7 MiB, beside four times a rank's state.

## Measured again, on a quiet host

Six alternating runs of 534e97cc and 03d2232b on 32 cores, with emulated nodes and the proof on. Each cell is the median and the range.
The legs and commits are `bench/checkpoints.c 48 1.5 1 4`, and the bare steps `bench/resilient_steps.c 40000 4000 1024`, commits included.

| | 534e97cc | Keepers | Change of the median |
|---|--:|--:|--:|
| A leg on 8x4, ms | 164 (159 to 174) | 169 (164 to 176) | +2.8% |
| A leg on 4x4, ms | 131 (102 to 144) | 134 (92 to 145) | +2.1% |
| A bare step on 8x4, us | 52.8 (49.1 to 56.0) | 54.7 (50.1 to 58.1) | +3.5% |
| A bare step on 4x4, us | 31.6 (28.7 to 37.7) | 35.0 (29.5 to 36.6) | +10% |
| The call that commits 48 MiB on 8x4, ms | 30.7 (29.5 to 33.5) | 53.2 (52.4 to 54.1) | +73% |
| From a killed rank to the next step on 8x4, 8 kB, ms | 122 (53 to 220) | 387 (304 to 424) | |
| The same with 48 MiB, ms | 355 (328 to 437) | 742 (684 to 818) | |

**The aim of 2% is missed,** though the ranges of the legs and steps overlap. The commit's are far apart. Neither cost is traced:
the candidates are the proof's digests, the keepers' heartbeats on the ranks' cores, and shared pages that are not huge.

## A host's own variables

A spare gets every variable of the lost rank but those on a list of names. A site's own variable that describes the host, as in `NODE=$i shoal run --machine $i`, therefore followed the rank.
A trial of 40 seeds of faults labels its hosts so. In two of them its judge took the lost host for one that had finished, and so faulted that launcher's status of 1 (from the logs; no result was wrong).
`TILE=$i` in the same place chooses a role, and must follow the rank. Nothing tells the two apart, and the rule errs towards the right answer. So `NODE`, `HOST` and their like, whose names say that they describe a host, are now on the list, and `SHOAL_HOST_VARIABLES` names a site's others.

## Wrong guesses

- libgomp binds the first thread as it is loaded. A child would inherit one core, so the keeper gives it all of OpenMP's places.
- Starting the model in its directory by name failed once that had been renamed. It is now inherited, unless the program has left it.
- A spare took the lost rank's `LD_LIBRARY_PATH`, though it had been admitted for the libraries that its own led to. It keeps such variables now.
- Many tests of spares passed without using one, since a crash no longer needs any. They now kill the keeper.

[An independent trial](trial-of-the-keeper.md) found more.
