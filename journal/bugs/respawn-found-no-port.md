# With as many ports as the manual asked for, no process could be respawned

Case: `respawn_finds_no_port_in_documented_range`. Found by a model that wrote none of the code, testing spares.

**How it showed.** The replacement gave up with "every port that it may use is taken", and the job failed.

**Cause.** A respawned process has an agent of its own, and applies from one more port. Neither was counted.

**Fix.** With `--respawn`, the launcher and the manual ask for three ports for each process.

**Test.** `a_range_of_ports_must_have_room_for_respawned_processes`, in `tests/suite/recovery/spares.rs`. It fails without the fix.

**Cost.** A narrower range is refused at the launch.
