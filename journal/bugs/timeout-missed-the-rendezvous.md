# `--timeout` did not cover the rendezvous

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A machine that waited for others outlasted its `--timeout`, by up to ten minutes.

**Cause.** The clock began when all had come.

**Fix.** It begins with the launcher.

**Test.** `the_timeout_covers_the_wait_for_other_machines`, in `crates/cli/tests/launcher/machines.rs`.
