# Seven trials, before and after the mends of the worst bugs

Each was by a model that wrote none of the code, on real processes with emulated nodes, for 15 to 35 minutes. The machine's load was 25 to 500, so none says anything about time.
Every find has a file in [bugs](bugs/README.md), alone or with its cause.

| Code | Part | Finds | Caused by a mend |
|---|---|--:|--:|
| ddb33aa3 | A record of 286 jobs under faults | 5 | |
| ddb33aa3 | Windows, MPI-IO and threads | 9 | |
| ddb33aa3 | Restore and upgrade | 11 | |
| 37c4b90d | MITgcm's hook, batch input, locks, and arrays on a changed node | 4 | 2 |
| 7e78e1bf | The core and the languages | 6 | 4 |
| c935ff16 | Files in a repeated set-up | 9 | 8 |
| c935ff16 | Saving, resuming, the gate, inputs and the check | 10 | 6 |

In the record no call that succeeded had wrong data. All five of its finds came from reading the code.
**Twenty of the 29 later finds were made by the mends,** and the mends of those have had no trial. Nor have the changes for stalled machines, for few peers, or for keepers at size.

## Two cases that cannot both hold

`full_checkpoint_disk_ends_job` wants status 0 from a job that ran to its end on a full disk. `unsaved_last_checkpoint_ends_with_status_0` wants none.
Only a signal and a sync tell their models apart, and a chain's job that stops by its step count has neither. So the job goes on to its end, and then fails.

## Leads that have since been staged

All showed: [a user's dated copy](bugs/users-copy-is-taken-for-a-checkpoint.md), [links, and a file that only commands write](bugs/links-and-a-repeated-set-up.md), [`pack`](bugs/stub-refuses-a-packed-array.md) and [`MPI_NO_OP`](bugs/real-4-as-widened-mpi-real-is-refused.md). All but the commands' file are mended.

## Known issues that were looked at again, and left

These are reasons, and no attempt was built.

| Case | Why |
|---|---|
| `state_of_a_nodes_first_rank_is_lost` | In its form `all`, the images and calls are those of a right model in which some ranks' array has yet to change. With no step to compare, only a refusal of every new layout would catch it. For `named`, to refuse any array that the image lacks would also refuse a right model that first protects one at the head of a step |
| `script_blanks_a_series` | A digest of a series' end would show it. But a killed job may itself have rewritten that end after the commit, as with a footer or a preallocated record, and nothing says when a killed job last wrote. So it would refuse right resumes. A stamp that keepers leave as they end in order would be sound, for those endings |
| `job_that_rewrites_a_file_it_read_cannot_recover` | The repeated set-up really reads another file, or none. ddb33aa3 went on, and was wrong if a setting in it acted later. A status file cannot be told from that, so only a kept copy mends it |
| `resumed_set_up_cannot_edit_its_output` | A real write would let gfortran cut the series behind the header. ddb33aa3 wrote to a draft, and dropped the edit in silence |

## Leads, which nobody has staged

- Halos may starve the copies that a recovery makes again. Those begin only when the model enters the loop, so a long set-up leaves one holder.
- `is_overdue` in the keepers' votes counts a suspension against the wait for spares. Keepers without a quorum leave one by one, so Hydra could kill one that is saving.
- A SIGTERM within 10 s of another node's drain is passed on. A crash just after a drain can send the ranks back, and use up the spares.
- Without a join directory, a cut that takes a working node and the spares' node should end the job with no wait.
- A stalled disk may block a recovery from memory.
- Static classic NetCDF has no undo log. A commit may skip a Zarr store's flush if a thread is inside MPI.
- A thread that the gate holds with the allocator's lock may keep another from its error. The gate also holds the ranks of a cut-off side at their first write.
- 170 nodes on one core gave 56 reports of one lost host. Above 16 nodes, a job can end over 10 s after a fault if its reporter fails then too.
- Freeing 4,000 windows took 9 s.

## What has run since those were mended

Draft builds, on one machine with a load of 120 to 280. No case showed its bug. Neither three runs in a row nor 2,000 seeds fitted.

| What | Commit | Result |
|---|---|---|
| The 96 cases of outputs, flushing, keeping, passes, gate and hook | 13c37541 | 87 held. Six lacked the installed examples, two are refused early as planned, and one found no slow node |
| The same | 2eb3482b | 93 held. Two are refused early, and one job did not get far enough in its time |
| The 82 cases of core, languages, lost, stored, loop and disk | 2eb3482b | 80 held. One is `full_checkpoint_disk_ends_job`, and one could not build its program |
| Seeds 5000 to 5099 of [the differential test](seeded-set-ups.md) | 13c37541 | All right, with 198 faults |
