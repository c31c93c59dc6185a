# A trial of moves

A model that wrote none of [that code](moves.md) tried it as a user, on 3x2 and 3,1,2 with the model of the tests. No answer was wrong in 14 runs, and none hung.

**Tried:** two drains at once, with spares for both and for one; the same node twice; a model that ends during the move; a drain on libfabric; a log that is appended to, which had each step once; the new node killed as it starts; another node killed after the move; and the reserve paused for 12 s.

**Found:** draining a node of idle spares said that the job had left it, but the next drain moved ranks there, and off again a commit later. And a drain that lost the last spares to another did not say so.

**Not tried:** nodes that limp, SIGTERM, several machines, checkpoints on disk, and Fortran or Python.
