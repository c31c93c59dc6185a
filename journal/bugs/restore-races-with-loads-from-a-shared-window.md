# A restore races with a neighbour's loads from a shared window (open)

Cases: `restore_races_with_loads_from_a_shared_window`.

**Found by** a model that wrote none of the code, testing windows.

**How it shows.** A model loads its neighbour's cell just after its own protects, with no barrier. After a crash it can load the cell before that is restored. The check takes the race for a model that varies, and the job ends with status 0.

**Cause.** The guard that demands a barrier hears only of MPI's own accesses.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| Count the next `MPI_Win_sync` as an access | A right model makes the same calls in the same order. Only the load differs |
| Have such a protect wait until the node's other ranks have restored theirs | It deadlocks a right model that sends between two ranks' protects, and misses a rank that protects nothing in the window |
| Close the others' pages from the protect to the next collective, and catch the load | It would see the load in a first pass. But parts share pages, and it takes over SIGSEGV. This is the one that is left to try |

**Test.** [A known issue](../../tests/known/restore_races_with_loads_from_a_shared_window).
