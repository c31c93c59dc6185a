# The child of a rank that was left out changed a shared window

Found by a model that wrote none of the code, testing the fixes to windows.

**How it showed.** A rank forked and was paused. The others shrank, and then saw a store of its child in their table.

**Cause.** [Quarantine](woken_rank_spoils_shared_memory.md) reached only the rank's own threads. A crashed rank's children were missed too.

**Fix.** As it is forked, a child that inherits such a window puts itself on a list, and the survivors signal all who are on it (`crates/program/src/offspring.rs`).
The list is made of file locks, so it has orphans and grandchildren, and no pid that has gone to another program. A child that cannot be listed may only read the window.

A private copy at every fork would be shorter, but would lose the stores of a healthy rank's workers without a word. A walk of the process tree misses orphans.

**Test.** `the_stores_of_a_ranks_offspring_are_seen_until_it_has_failed`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** About a dozen system calls for each fork, while the rank shares a window. A child from a raw `clone` or `_Fork` runs no handler, and so is not listed.
