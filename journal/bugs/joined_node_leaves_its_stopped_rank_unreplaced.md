# `--join --respawn` does not replace a stopped rank that is its node's only process

**Found by** a model that wrote none of the code, testing spares. It is open, and [its test](../../tests/known/joined_node_leaves_its_stopped_rank_unreplaced) is expected to fail.

**How it shows.** `--respawn` does not replace a stopped rank whose launcher has no running one, if that node has joined or the other machines lack the option.

**Cause.** A launcher hears who was left out only from its own ranks, or from neighbours with `--respawn`. No fix was tried. The word could go through the join directory.
