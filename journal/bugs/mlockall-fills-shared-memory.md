# `mlockall` filled a node's shared memory under a limit on the size of files

Found by a model that wrote none of the code, [testing odd surroundings](odd-surroundings.md#a-hard-limit-on-the-size-of-files). Case: `mlockall_fills_shared_memory`.

**How it showed.** Under a hard `ulimit -f` and a `ulimit -v` of 4 GiB, each of two ranks had 1,102 MiB resident.

**Cause.** That memory is then one sparse System V segment, and all of it stayed mapped.

**Fix.** [Only the parts in use](../../crates/os/src/segment.rs) are mapped, as with a file. If the program has locked its future memory, filling is suspended while the segment is attached.
Those ranks now have 87 MiB, as they do without `ulimit -f`. A sandbox that refuses `remap_file_pages` keeps the whole mapping.

**Test.** `mlockall_does_not_fill_a_nodes_shared_memory_under_a_limit_on_file_size` failed before.

**Cost.** Two system calls for each part that is mapped, under that limit only.

The first version left out `MAP_NONBLOCK`, so Linux filled each part, and `making_and_freeing_goes_on_under_a_limit_on_file_size` did not end.
