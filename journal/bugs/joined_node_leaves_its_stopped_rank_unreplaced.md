# `--join --respawn` does not replace a stopped rank that is its node's only process

**Found by** a model that wrote none of the code, testing spares.

**How it shows.** `--respawn` does not replace a stopped rank whose launcher has no running one, if that node has joined or the other machines lack the option.

**Cause.** A launcher hears who was left out only from its own ranks, or from neighbours with `--respawn`.

**Fix.** Launchers keep the list in the join directory, and one that has a stopped rank reads it there ([noticeboard.rs](../../crates/cli/src/launch/noticeboard.rs)).

**Test.** `a_node_that_has_joined_respawns_its_only_rank_if_that_stays_stopped` in [spares.rs](../../tests/suite/recovery/spares.rs). It was seen to fail without the fix.

**Cost.** One more file in the join directory.
