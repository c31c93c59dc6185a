# An install killed a job that waited at its rendezvous

Case: `install_kills_a_job_at_its_rendezvous`. Found by a model that wrote none of the code, testing upgrades.

**How it showed.** The launcher failed with "No such file" once the last machine had come.

**Cause.** It started its proxies by the path of its own executable, which had been replaced.

**Fix.** It uses `/proc/self/exe` if that file is gone.

**Test.** `a_launcher_that_is_replaced_as_it_waits_still_starts_its_ranks`, in `crates/cli/tests/launcher/machines.rs`. It fails without the fix.
