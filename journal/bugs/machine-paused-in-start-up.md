# A machine that paused in start-up held the others for minutes

Case: `machine_paused_in_startup_hangs_others`.

**How it showed.** All ranks of one machine were stopped inside `MPI_Init`, or its launcher was frozen. The other machines waited in silence for 10 minutes.

**Cause.** A supervisor looked for a stopped rank only while one of its own waited. And a frozen launcher's kernel still answers the keepalives.

**Fix.** Until start-up is over, neighbours in the tree of supervisors send each other beats, which say whether any rank on that side waits
(`machines/vigil.rs`). While one does, a rank that is stopped or a neighbour that is silent for 8 s ends the job on every machine. A neighbour has 90 s for its first
beat, since it may be waiting for its own children. Lost beats are sent again without backing off.

**Test.** `nobody_waits_for_a_machine_whose_ranks_are_all_stopped` and `nobody_waits_for_a_machine_whose_launcher_is_frozen` in `crates/cli/tests/launcher/machines.rs`.

**Cost.** Two small messages a second on each link, each way, during start-up. For programs that are not Shoal's they go on to the end. A cut of 8 s in start-up now
ends the job, where one of up to 90 s only delayed it. The launchers' protocol has changed.

**Attacked.** A second reader started three machines of 64 ranks on one core, which took 16 s and raised no alarm. With the look for a silent neighbour
taken out, the test of the frozen launcher failed. With it, both tests passed 8 times of 8 on two cores.
