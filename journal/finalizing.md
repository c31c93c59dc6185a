# When `MPI_Finalize` fails

**Problem.** It never did. A node that lost power as it wrote the result left Slurm saying COMPLETED, since Slurm has no status for a lost
node's tasks. A freed receive or a buffered send that a cut had ended was confirmed by detach and finalize. The simulator's oracle
called every error from finalizing causeless, so the soak defended the bug.

## Who counts as lost

| Option | Why not, or why |
|---|---|
| Whoever died at work or is silent, unless evicted; only under fatal handlers, and not in replacements | The first try. A program with error codes is told nothing. A confirmed death needs no eviction, so it cannot tell a shrunk job from a broken one |
| Each rank remembers its own shrinks | An I/O server outside the shrunk communicator, a replacement, and the workers of a master that acknowledged would all get false errors |
| An agreement in `MPI_Finalize` | Every job would pay for it, and it needs a quorum |
| **Two sets in the ledger, `unfinished` and `recovered`** | Chosen. Both are empty without a fault. They are disjoint, so together they list each process once |

Only the last was built beyond a sketch. An agreement alone is no recovery: it returns an error for the missing member. A rank that dies inside `MPI_Finalize` does not
count, since no program could recover from that.

The ledger is causal, but heartbeats were not quite. In a job of hundreds of nodes an answer takes several packets, and only the first has the ledger. If that was lost,
a node could hear that a dead node had stopped working, declare the job finished, and not know of the death. Later packets now cannot say that a node has stopped working.

The first version took the lost from the silent, and passed 4,000 seeds. On real processes a paused rank's neighbour then finalized with success: a heartbeat can say that work
has stopped a tick before the status makes the rank silent, if turns come unevenly. Such a heartbeat now counts against the node's quiet processes.

## Which messages count

- Keeping every error for good would fail each recovered job that frees or buffers its halo sends. So a recovery forgives those of its own communicator, and of revoked ones.
  A recovery of an unrelated communicator does not. A flush reports in any case.
- One first error for the process would let the flush of one buffer take another's, whose detach would then succeed. Each buffer has its own.
- Finalizing now waits for freed sends, as it did for freed receives. Otherwise the last barrier could overtake the word that a send was received, and a delivered message
  could not be told from a dropped one.
- A standard send that nobody receives is no error. A short one has reached the receiver's process, so the sender cannot tell, and the size should not decide.
  A freed receive that nothing matches has lost nothing.

## Checked

The oracle now demands that every member of the last generation has entered finalize before any succeeds, and allows an error only for a fault that struck that generation or the caller.
1,000 seeds from each of 0, 10^9, 10^12 and 5 x 10^12 passed.

## A second trial

Somebody who wrote none of this ran 143 cases of one C program under `shoal run`, and most of them under `mpiexec`, Hydra with and without `-disable-auto-cleanup`, and Slurm.
The soft limit was 1,024 files. Nine mpi4py programs, wrappers, spares and launches on three machines were tried by hand. These lost a result and ended in status 0:

| Case | Mend | Not chosen |
|---|---|---|
| An mpi4py job under Slurm or Hydra lost a rank whose status the launcher took for 0. mpi4py ignores the code of `MPI_Finalize` | A rank whose finalize has failed exits with 1 in place of 0 | Aborting would cut short what the program does after the error |
| Under Slurm, a script with `./model \| cat` hid an abort. The tasks exited before Slurm's kill came | A wrapped rank that aborts waits for the kill, which costs the abort's code | Waiting always would cost every job that code |
| A freed receive was truncated | It counts as failed | |
| An unchecked write met a full disk, a missing folder, or a rank that paused for 11 s. So did a freed one | The error is kept, and fails `MPI_Finalize` | Ending the job at once would keep HDF5 and PnetCDF from returning their own errors |

The last mend also fails a program that compares a write's code with `MPI_SUCCESS`, does without that write and finishes. An error is better than a wrong success, and its text names the one line that avoids it.

**Left open.** A wrapper that hides its program's status still hides a crash after `MPI_Finalize`, and under Slurm and Hydra an ignored error of that call.

292 seeds of the audit were run at a load of over 200, and 22 had violations. Seven come of the new error:

- `cut_as_the_job_ends`, seeds 17002, 17008, 17010, 17012, 17018 and 17020. The node that is cut off fails a job that the others have finished. That is now a known issue.
- `letters_outlive_an_outage`, seed 19955. The rank that was cut off for 7.1 s fails its finalize, most likely for a send that had completed. The audit still wants status 0 there.

The other 15 passed when they were run once more, 26 seeds at a time. Most had been late. In 19700 one rank's finalize failed after a suspension of the whole job, and in 18030 a send failed for a third rank's pause. Neither was traced.

## What those seeds showed

| Case | Who was wrong | Now |
|---|---|---|
| A node is cut off inside `MPI_Finalize` | The audit. It excused the error of every fault's victim, but only a rank that was left out cannot fail the job | Status 1 is due if the cut came after the last agreement. Such a rank may not succeed while another works, nor fail for an outage that healed and failed no call |
| 19955 | The audit. In 3 runs of 10 the status was 1, and in each the rank had lost 15 or 20 completed sends | The same rule |
| The other end in 19955 | The library. In all three it had lost 16 completed sends, and its finalize succeeded. No frame is stuck once a cut has healed, so a sender cannot see that its receiver refuses them | The receiver keeps an error for a whole message that comes on a channel which it has given up. The audit forbids status 0 after such a loss |
| A duplicate is freed after a death, unrevoked, with sends between survivors waiting | The library | Freeing a closed communicator gives up those messages, once the program has done without the rank that closed it. Only errors for a peer that left are forgiven |
| 18030 | The audit, most likely: the record was gone. With the pause moved into the making of the communicators, as a slow start would move it, 11 runs of 18 had the same symptom | A message may fail if the call that should have given its peer the communicator has failed |
| 19700 | Not found. It passed 120 runs on one starved core, 60 with further pauses round the call, and 3,000 simulated suspensions | 300 of the simulated ones are a test. The player prints the text of an error of finalize, which the failed run lacked |

The launcher could excuse a cut-off rank when another has succeeded. But that rank's error may hide a lost message of its own, and its program may have skipped its last work for it.
Forgiving every communicator that holds a lost rank would hide a result that was never received in `MPI_COMM_WORLD`.

## A node that is cut off inside `MPI_Finalize`, judged again

The status stays 1. Success there promises that every rank has finished, and a rank that is cut off cannot know that. It must have its error within 10 s.
That error ends it, or may make it skip what follows the call, so it has not finished, and status 0 would say that it had.

| Option, none built | Against it |
|---|---|
| Wait out the outage | The error would be late. And once the others have exited, a healed network tells nothing |
| Ask the launcher whether the job has finished | A machine that is really cut off has lost its launcher's tree too. It would also help only if the others finish within 7 s |
