# A launcher hung when all ranks of a job ended at once

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** Every rank called `exit(3)` at one point. In 7 of 55 jobs on several machines, one launcher stayed until `SHOAL_OUTAGE_DEADLINE`. With `--respawn` all did.

**Cause.** Nobody was left to answer the last node's news of its deaths, which took that for a cut. The last release did not wait for an answer.

**Fix.** Launchers tell each other when no rank is left on their side. Once that has held on all sides for 8 s, they stop announcing, and end respawned processes that have not been admitted.

**Test.** `no_launcher_waits_once_the_ranks_of_all_machines_have_died` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** If a machine's ranks die in a cut of over 8 s, just as its only neighbour in the tree leaves, the rest of the job sees only silence.
