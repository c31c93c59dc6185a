# A restore races with a neighbour's loads from a shared window

Cases: `restore_races_with_loads_from_a_shared_window`.

**Found by** a model that wrote none of the code, testing windows.

**How it shows.** A model loads its neighbour's cell just after its own protects, with no barrier. After a crash it can load the cell before that is restored. The check takes the race for a model that varies, and the job ends with status 0.

**Cause.** The guard that demands a barrier hears only of MPI's own accesses.

**Options.** Only the last was built.

| Idea | Why not |
|---|---|
| Count the next `MPI_Win_sync` as an access | A right model makes the same calls in the same order. Only the load differs |
| Have such a protect wait until the node's other ranks have restored theirs | It deadlocks a right model that sends between two ranks' protects, and misses a rank that protects nothing in the window |
| Close the others' pages from the protect to the next collective, and catch the load | It would see the load in a first pass. But parts share pages, and it takes over SIGSEGV. |
| Never excuse an array in a shared window for varying | Without a record, a rehearsal that happens to win the race proves the recovery that has lost it |
| **Wait behind the last array, with a bound** | A rank knows from its image which restore is its last. There it starts a barrier, and if it shares a window it waits up to 5 s for that. A right model that sends between two ranks' protects loses those seconds, and nothing else |

**Test.** `a_load_from_a_shared_window_waits_for_its_owners_restore` in [rollback.rs](../../tests/suite/recovery/rollback.rs), whose second job is such a right model.

**Cost.** One barrier in the background, in each pass from a checkpoint.

**Still open.** [A load between two protects](../../tests/known/restore_races_with_a_load_between_two_protects), or a neighbour that is over 5 s late. The manual's barrier stays the rule.
