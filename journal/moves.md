# Moving from a node that limps

## The problem

A node that dies was outlived, but not one that limps. In a forecast on emulated hosts, a node that computed three times as long doubled every step for good, and a link at a tenth of its rate cost 5.4 times, beside idle spares.
SIGTERM to one node's launcher was taken for a crash, and repeated the steps since the last commit. [The design](../docs/design/moves.md) says what was built.

## How ranks leave

| Way | Verdict |
|---|---|
| Have the node withdraw, and rebuild as after a loss | Its images then have one holder until they are copied again, so one real fault could take a confirmed checkpoint. And there is no way back |
| Keep the old models suspended until the new pass has proved itself | The only way that would spare a model with forgotten state its error. But every rank would need its memory twice, and two passes would share one set of output files. Not built |
| Keep the old keepers in the keepers' communicator, with no rank | Every fence and vote would wait for the node that keeps pausing |
| **Recruit spares into a larger communicator, copy the shelves, vote, and split** | Chosen. The engine needed only a count of extra spares in a rebuild, and the agents nothing |

The pass ends two steps after the commit, and not in it. A fresh pass needs a record to be held to, and what a model does just after a commit, such as writing a record, would otherwise never be done.

## What counts as limping

The judge is a function of figures that all ranks share, and reads no clock, so its tests need none.

- **Only a change counts.** A node that computes longest from the start cannot be told from one with more work, and most real models have one. So the job must have slowed against its own median, and the node's lead must have grown.
- **Two windows at least.** One long stall, as for output, fills a window of any length.
- **Links are judged by the agents' pings and by counted losses,** as `shoal status` does. A timed transfer between ranks would measure the wait for cores as well.
- **Where all nodes share one kernel,** as in tests, a rank's wait for a core is not counted as computing.
- **A pause is a gap of a second between heartbeats.** A rank cannot tell a pause inside a call from waiting for a peer.

## Measured

A forecast of 12 ranks on five hosts with the kernel's network, at 1 Gbit/s, with a commit every 800 steps of 3 ms. The model sleeps where it would compute. One run each, of a lightly optimised build on 16 cores.

| Fault | Before | Back at full speed after | Steps repeated |
|---|---|--:|--:|
| A node computes three times as long | Never | 20.6 s | 2 |
| A link has a tenth of its rate, with compression off | Never | 31.1 s | 2 |
| A node pauses for 5 s of every 6 | Never | 36.1 s | 2 |

With compression on, that link was rightly left alone: the model's data shrinks so well that the job was back at its pace by itself.
In `tests/programs/limping.c shifts=3000`, where one node in turn has three times the work, ten minutes saw one move, which was undone.
SIGTERM to one node's launcher moved its ranks, and no death was reported. On a machine so crowded that commits were 17 s apart, it fell back to a recovery.

## Wrong guesses

- **The recorder's times only grow.** It scales its ticks anew at each reading, so a commit could panic on a negative difference.
- **Taking a rank's wait for a core off its computing can only excuse a node.** It also took the others' to nothing, and a lead of 3 read as 16. Now only the suspect's figure is reduced.
- **The next rebuild excuses whoever a move has lost.** It rebuilds the old communicator, so a recruit that died in the hand-over failed a right job in `MPI_Finalize`. A tester found that. A failed exchange now ends with a shrink.
- **Every model says why the pass ends.** The first to do so has the others killed. If only those that leave had spoken, their keepers took the reason along: the move was not announced, and its record counted as cut short. A test failed so under load. The exchange now begins by sharing the reason.
- **A drain is over once the node's keepers stop answering.** Those of a node that is cut off answer for an hour, and never learn that the job has left them out. Now all other nodes are asked every 5 s. Such a node's old models also made `shoal drain` see several jobs.
- **A flood is harmless to its sender.** A launcher heard the echo of its own SIGTERM, took it for another's, and gave up the drain.

## What stands in the way

- A keeper that a move has left over exits. It cannot be a spare again, since the failure log only ever grows. So a move in vain costs a node's worth of spares, which is why they are bounded.
- A move waits for a commit. A model that commits every ten minutes limps for up to twenty.
- A model that has forgotten state, and would have ended right if left on its slow node, is refused after a move as after a fault. So moves are [now made only on request](restarts-on-request.md). Going back to the old node does not help, since the state died with the old models.
  If those were only suspended, the new pass would by then have written its wrong values over their records, and they would end with status 0. So it takes [a probe](proof-of-recovery.md#trying-to-close-those). The error names the setting that prevents such moves.
- Not measured: a run of ten minutes with a fault of another kind each minute, from which the share of time lost to one fault an hour would follow.
