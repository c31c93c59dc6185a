# A trial of moves

A model that wrote none of [that code](moves.md) tried it as a user, on 3x2 and 3,1,2 with the model of the tests. No answer was wrong in 14 runs, and none hung.

**Tried:** two drains at once, with spares for both and for one; the same node twice; a model that ends during the move; a drain on libfabric; a log that is appended to, which had each step once; the new node killed as it starts; another node killed after the move; and the reserve paused for 12 s.

**Found:** draining a node of idle spares said that the job had left it, but the next drain moved ranks there, and off again a commit later. And a drain that lost the last spares to another did not say so.

**Not tried:** nodes that limp, SIGTERM, several machines, checkpoints on disk, and Fortran or Python.

## A second trial: a move could lose a confirmed checkpoint

The design said that every image has two holders throughout. It did, but nothing kept them apart. A rank can move to the node or rack that has its only other copy: when two small nodes are drained to one large one, when a spare shares a host with ranks, or by chance where there are few racks.
The old keeper let its copy go at the vote, and the next pass made a new one only in the background. On `2,1,1,1,1`, draining nodes 1 and 3 and then killing the one node that had taken both ended the job with `checkpoint 7 was lost`. That broke promise 6.

| Mend | Verdict |
|---|---|
| Take no spare on a host that has ranks | It wastes spares, and does nothing for racks |
| The model makes further copies at the commit before a move | It does not know where the ranks will go, so every move would pay. A way back after a failure has no commit |
| The reserve keeps its images | It is in no working communicator, and any lost keeper closes the way back |
| **The keepers run the next pass's repair before they vote** | Chosen. It is the same code, and copies only what one blow could take |

Then a node or a rack was lost at a random moment of a drain, with no disk. The old code lost the checkpoint in 4 of 14 jobs with racks. The new code lost it in none of 50, half of them with racks, among which are those 14.

The cost is one more checksum of each keeper's images, and a few small collectives. It was not timed. The model that found the loss also wrote the mend.
