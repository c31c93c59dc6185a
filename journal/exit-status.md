# Status 0 means that the job finished

**Problem.** The status came from the ranks' own endings. A job that recovered from a real kill gave 137. One that ignored an injected kill gave 0, and so did a machine whose
ranks ignored a crash on another. `MPI_Abort` with code 0 gave 0, and so did a job whose archiving daemon the launcher had killed.

The last two lost their exceptions. For the others the launcher has to learn what the program recovered from.

| Option | Outcome |
|---|---|
| Forgive every death if some rank finalizes with success | Not built. It would hide a rank that is killed after `MPI_Finalize`, while it writes the result |
| Forgive a rank as soon as a shrink leaves it out | Not built. A machine with no other rank would give 0 for a job that fails later |
| Have each rank say at `MPI_Finalize` that it failed, or else whom the job did without | Chosen. It takes two more PMI lines, and neither is sent in a job without faults or spares |

A failed `MPI_Finalize` counts against its rank and not at once against the job, since a rank that is cut off gets that error while the majority finishes without it.

A machine with no rank left hears through the launchers' tree, so it has to stay to the end. It pings its neighbours once a second and gives each up after 8 s of silence,
since a frozen launcher's kernel would keep the link open for ever. The tree is not repaired, so every doubt ends in a status other than 0.

**Cost.** A forked child that outlives a crashed rank is now waited for like anything else. After 15 s it is killed, and fails a job that had recovered.
