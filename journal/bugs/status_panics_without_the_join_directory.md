# `shoal status` panicked without a newcomer's file

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** The join directory was removed after a respawn. When the job stalled, the tool panicked, and `shoal suspend-timeouts` reported success without having asked the newcomer.

**Cause.** The tools know newcomers only by their files, and took an unknown absentee for one of the silent ranks.

**Fix.** They ask the job which nodes work. If one is unknown, `shoal status` warns and goes on, and the suspension is refused.

**Test.** `the_tools_say_so_if_the_file_of_a_node_that_has_joined_is_missing` in [debugging.rs](../../tests/suite/diagnosis/debugging.rs).
