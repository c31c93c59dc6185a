# A restore undid the access of an origin that restored nothing

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** Only the target protected an array after the window was made. Its counter lost additions after a recovery, with status 0.

**Cause.** An origin took its own last protect for the time of the target's.

**Fix.** For a new window of all ranks, every rank counts the collectives of all ranks, so their counts agree. The commit refuses a first access with the same count as its target's restore, unless either has had a message or a smaller collective in that time.

**Test.** `such_an_access_is_refused_even_if_its_origin_restores_nothing` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One-sided calls take their longer path while such a window has yet to be accessed, until the next commit at the latest. The check does not find every program that breaks the rule: it judges only the first access, and no window of fewer ranks.
