# A rebuild's waits for nodes of spares added up

Cases: `rebuild_takes_20s_per_spare_node`, `rebuilds_wait_on_lapsed_spare`.

**How it showed.** With two nodes of spares that had heartbeats but answered nothing, a rebuild took 40 s. With one, and a rival rebuild, it took 34 s.

**Cause.** The proposer sent nothing to any other node while it waited for one. So each node's 20 s began when the last one's had ended,
and the spares that it had reserved lapsed after 15 s and went to the rival.

**Fix.** While it waits it renews what it holds. After a second it also hails all later nodes of spares, which starts their deadlines and reserves nothing.
A deadline runs on when the number of spares that are wanted changes. Spares are still reserved in ascending order.

**Test.** The last two in `crates/agent/src/tests/delays.rs`. Both failed before.

**Cost.** A new message, `Hail`: one exchange with each node of spares in a rebuild that has waited for a second. A rival now waits for a held spare until
its holder has decided, and not just until it lapses. Speed was not measured.

**Attacked.** A second reader looked for a circle, by reading, and found none. A proposer renews only what it holds below the node at which it waits, and a hail reserves nothing.
Two rivals that each hold part of one node's spares, and then both want more, still wait up to 15 s for one reservation to lapse.
