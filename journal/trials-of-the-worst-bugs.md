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

## Leads, which nobody has staged

- Halos may starve the copies that a recovery makes again. Those begin only when the model enters the loop, so a long set-up leaves one holder.
- `is_overdue` in the keepers' votes counts a suspension against the wait for spares. Keepers without a quorum leave one by one, so Hydra could kill one that is saving.
- A SIGTERM within 10 s of another node's drain is passed on. A crash just after a drain can send the ranks back, and use up the spares.
- Without a join directory, a cut that takes a working node and the spares' node should end the job with no wait.
- A user's copy inside a run's folder, as in `run-*/2027-01-10`, is removed with it. A stalled disk may block a recovery from memory.
- A series that a command empties and only children write is damaged by a recovery. Symbolic links that the steps make are lost if the set-up clears their folder. A hard link that a resumed set-up makes to its series stays empty.
- Static classic NetCDF has no undo log. A commit may skip a Zarr store's flush if a thread is inside MPI.
- A thread that the gate holds with the allocator's lock may keep another from its error. The gate also holds the ranks of a cut-off side at their first write.
- `x = pack(...)` in an allreduce ends the job under `-g -fcheck=all`, where ddb33aa3 ran it. `MPI_Get_accumulate` with `MPI_NO_OP` refuses `real(4)` as a widened `MPI_REAL`.
- 170 nodes on one core gave 56 reports of one lost host. Above 16 nodes, a job can end over 10 s after a fault if its reporter fails then too.
- Freeing 4,000 windows took 9 s.
