# The hook for MITgcm restarted from a torn global pickup

Cases: `mitgcm_hook_takes_a_torn_global_pickup`.

**Found by** a model that wrote none of the code, testing restarts.

**How it showed.** With `globalFiles`, a rank died before it had written its part of a rolling pickup. The run went on from that, and ended on wrong bits with status 0.

**Cause.** Rank 0 writes the description without waiting for the others, and the hook judged by size and times alone.

**Fix.** A file that all ranks write counts only once a later pickup has been begun in the same start of the model, since the steps between them wait for all ranks.
Each restart writes `data` anew, and its time marks the start. Without that, the next start's first pickup would prove the torn one.
Refusing `globalFiles` was the other option, and would have ended runs that can go on.

**Test.** `a_global_pickup_counts_only_once_a_later_one_has_been_begun` and `a_later_start_proves_no_global_pickup_of_an_earlier_one` in [mitgcm_hook.rs](../../tests/suite/recovery/mitgcm_hook.rs).
Measured with MITgcm's `tutorial_baroclinic_gyre` on 4 ranks, with rank 3 killed at four places in global pickups: 4 runs of 4 end on the undisturbed bits. Before, one of the four did not.

**Cost.** A restart from global pickups can go back one pickup further.

**Not tried.** A file system that loses a dead node's closed files, as Lustre's cache may. Part of a rolling pickup would then be old, under a new time.
