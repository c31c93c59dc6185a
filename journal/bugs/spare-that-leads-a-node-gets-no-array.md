# A rank that came to lead a node got no array, and the answer was wrong

Cases: `spare_that_leads_a_node_gets_no_array`, `new_node_leader_resumes_with_an_unrestored_array`.

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** Each node's first rank protected a table in shared memory. A spare on a node of its own, or a job that resumed on another layout, went on with zeroes, and ended with status 0.

**Cause.** A name that a rank's image lacks was always taken for an array that is named late.

**Fix.** An image has a digest of the ranks on its node, and a pass begins by merging all images' names in a Bloom filter. A rank is refused a name that only others have saved, if its neighbours have changed. Either condition alone would refuse right models: those that add an array on all ranks, and those whose ranks add one at different steps.
The first version stopped there, and an independent trial broke it at once (`late_array_is_refused_after_a_spare`): floats that drift into a rank after a spare has joined were refused. So an array is also let through if a restored one has changed by then, which shows that the model is stepping, unless it lies in a window. A table in plain memory that a node's first rank names only in a step still goes unseen.
The digest is an entry among the types, so the format keeps its version. An older checkpoint has none, and must still resume, so it only gets a notice.

**Test.** [placement.rs](../../tests/suite/recovery/placement.rs).

**Cost.** An allreduce of 2 KiB in place of a barrier, once for each pass. A right model is refused if a rank's neighbours change and it names such an array before any other has changed, or from Rust, where Shoal cannot watch the arrays.
