# After a respawn on a host, `shoal status` no longer sees that its link is slow

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** wrong diagnosis.

**Promise:** P154: the right verdict for a slow link.

**What happens:** of four machines, the last has had one rank respawned. Its link then falls to 20 Mbit/s. The verdict is "RUNNING, but rank 7 is dead", and no link is named: 3 runs of 3.

**Control:** without the respawn, the verdict is SLOW LINK.

**Cause** (read): the respawned process is a node of its own, and one of its ping partners (`partners` in crates/report/src/links.rs) is on its own host. A link counts as good as its best path, which here is loopback. Two processes that are respawned in a row on one host are always partners. `--report` shares the code.

**Fix:** a node that has joined takes no part in the pings if an earlier one has its name.

**Test:** `a_respawned_process_is_not_timed_beside_its_host` in [debugging.rs](../../tests/suite/diagnosis/debugging.rs). The links of newcomers cannot be emulated, so it does not slow one. [A trial](../../tests/trials/status_misses_a_slow_link_after_a_respawn/run) does, on the kernel's network.

**Last release:** has it too.
