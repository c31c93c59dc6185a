# After a respawn on a host, `shoal status` no longer sees that its link is slow

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/status_misses_a_slow_link_after_a_respawn) is expected to fail. No fix has been tried.

**Kind:** wrong diagnosis.

**Promise:** P154: the right verdict for a slow link.

**What happens:** of four machines, the last has had one rank respawned. Its link then falls to 20 Mbit/s. The verdict is "RUNNING, but rank 7 is dead", and no link is named: 3 runs of 3.

**Control:** without the respawn, the verdict is SLOW LINK.

**Cause** (read): the respawned process is a node of its own, and one of its ping partners (`partners` in crates/report/src/links.rs) is on its own host. A link counts as good as its best path, which here is loopback. Two processes that are respawned in a row on one host are always partners. `--report` shares the code.

**Suggested fix:** judge links by host: leave out paths between nodes that share a real address.

**Last release:** has it too.
