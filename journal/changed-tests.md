# Tests that changed with the fixes

Models that wrote none of the changes read each test that was changed or replaced. These are their verdicts where the new test is not simply as strict.

| Test | Verdict |
|---|---|
| The simulator's `finalizing.rs` and `forgotten.rs` | The old ones were not wrong. Only the receiver of a lost message must now fail to finalize, and not its sender |
| The simulator's `recoveries.rs` | Eased: the program acknowledges a rank again after its death |
| The oracle `was_outvoted` | Looser: it excuses an eviction without checking when the others withdrew |
| The oracle `revoked_at` | Looser, but plausible: it excuses a kill in the instant of a revocation |
| The audit's `job_ends` | The old one was wrong. The new excuse has no test with a doctored history |
| Input from before the loop, in `mishaps.rs` | It demanded the exact output, and now [an error](bugs/recovery-rewinds-a-stream.md) unless the model rewinds |
| `lose_last_rank` in `files.c` | The old one was valid. It now uses `stat`, since `MPI_File_get_size` fails if the holder of the lock has died |
| `MPI_Win_free` in `windows.c` | Two checks accept any class of error |
| Machines with different commands | The old one was not wrong. The behaviour has changed, with a step in the changelog |
| Respawns' files, woken machines and two outages | They check only the mechanism, where the cases ran whole jobs |

`the_examples_wait_out_an_outage` timed out on a crowded machine, and was cut from 1,000 legs to 30. Nobody else has checked that.
30 legs took 5.4 s there with no fault and 27.3 s with the outage, so 1,000 may well need over 300. No run of 1,000 has been seen to end.
