# A rank that was left out changed a shared window when it woke

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** A rank was paused before a store into a table from `MPI_Win_allocate_shared`. The others shrank and filled in its part. It woke and stored, and they summed its value, with status 0.

**Cause.** All ranks of the node kept the same pages mapped.

**Fix.** Before a rank acts on a neighbour's eviction, it sends each of that neighbour's threads glibc's private signal, which no program can block. A woken thread runs the handler before any more of the program.
The handler maps the same file privately over the windows, or a copy if the memory is System V's. If that fails, it kills its process. See `crates/program/src/quarantine.rs`.

Killing the rank outright would be shorter, but a rank that wakes is promised errors. Giving the survivors copies would end their sharing with each other.

**Test.** `nobody_sees_the_stores_of_a_rank_that_wakes_after_it_was_left_out`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** A sleep of the woken rank may end early. Allocating and freeing a window take five more system calls. A rank in another PID namespace cannot be signalled, so its stores are still seen. Its children were [dealt with later](child_of_a_left_out_rank_spoils_a_window.md).
