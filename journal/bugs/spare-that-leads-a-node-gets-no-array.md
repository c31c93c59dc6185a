# A rank that came to lead a node got no array, and the answer was wrong

Cases: `spare_that_leads_a_node_gets_no_array`, `new_node_leader_resumes_with_an_unrestored_array`.

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** Each node's first rank protected a table in shared memory. A spare on a node of its own, or a job that resumed on another layout, went on with zeroes, and ended with status 0.

**Cause.** A name that a rank's image lacks was always taken for an array that is named late.

**Fix.** An image has a digest of the ranks on its node, and a pass begins by merging all images' names in a Bloom filter. A rank is refused a name that only others have saved, if its neighbours have changed. Either condition alone would refuse right models: those that add an array on all ranks, and those whose ranks add one at different steps.
The digest is an entry among the types, so the format keeps its version. An older checkpoint has none, and must still resume, so it only gets a notice.

**Test.** [placement.rs](../../tests/suite/recovery/placement.rs).

**Cost.** An allreduce of 2 KiB in place of a barrier, once for each pass. A right model is refused if a rank's neighbours change and it names such an array late, before its next commit.
