# Without socket filters, any user could write to a job's local sockets

**Found by** a model that wrote none of the code, reading the journal.

**How it showed.** In a sandbox that refuses `SO_ATTACH_FILTER`, Shoal went on without [its guard](local-sockets.md), and said nothing.

**Cause.** The error was dropped.

**Fix.** There each socket is [a file in a folder that only its user can enter](../../crates/os/src/private_socket.rs). Refusing to start would have stopped jobs that run right.

**Test.** `in_a_sandbox_without_socket_filters_no_other_user_can_reach_a_local_socket` in [other_launchers.rs](../../tests/suite/launch/other_launchers.rs) fails without the fix.

**Cost.** Such a sandbox needs a `/tmp` that a node's ranks share. A rank that does not finalize leaves its folder there.
