# The state of a node's first rank is still lost, if its name shows nothing (open)

Cases: `node_table_still_restores_wrongly`.

**Found by** a model that wrote none of the code, testing [the first mend](spare-that-leads-a-node-gets-no-array.md).

**How it shows.** Every rank protects a table that only each node's first rank uses, or the table's name has the rank in it. A rank that comes to lead a node goes on from zeroes, with status 0.
The check of a recovery sees that, unless there is no step to compare: the fault came right after a commit, or the job had stopped at one.

**Cause.** A rank's image fits its role, and Shoal does not know roles. The first mend judges by names alone.

**Left to try.** Fail if the model has called `MPI_Comm_split_type`, a rank's neighbours have changed, and no step could be compared. That is sound, but for models that use host names.
It also refuses every right model that shares a constant table on each node, when it resumes a finished job on another layout, which the manual allows. So it needs a way for those to say so.

**Test.** [A known issue](../../tests/known/state_of_a_nodes_first_rank_is_lost).
