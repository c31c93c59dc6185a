# Crashes used up a node's staging memory

Found by a model that wrote none of the code, testing messages and collectives.

**How it showed.** Each crash inside a large sum kept about 20 MiB. After six, every call took memory of its own.

**Cause.** The chunks of a call that a dead process was in were never freed, in case one of its threads still ran.

**Fix.** The last rank to leave the segment remembers them. It frees them at its next lease, once pidfds show that all threads of the dead have ended.
Another rank may choose the next call's chunks just before that, so the node keeps the pages of two calls: 52 MiB after six crashes, where it had 110.

**Test.** `a_call_in_which_a_rank_has_crashed_gives_its_staging_memory_back`, in `tests/suite/collectives/uneven_counts.rs`.
