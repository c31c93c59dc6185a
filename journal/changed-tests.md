# Tests that changed with the fixes

Models that wrote none of the changes read each test that was changed or replaced since 8e622f71. This table has those that were not simply as strict,
and what another such model then did about them. [Older changes](eased-tests.md) have their own page.

| Test | Verdict | Now |
|---|---|---|
| The simulator's `finalizing.rs` and `forgotten.rs` | That a receiver which has given up a peer fails to finalize is meant, and in the changelog. That the sender on a forgotten communicator need not was an easing | The sender's error is demanded again, and [expected to fail](bugs/sender-forgets-a-lost-message.md) |
| The simulator's `recoveries.rs` | The old one was wrong: it demanded [a hidden crash](bugs/living-rank-was-excused.md) | Its program is back, and must get an error that names the rank |
| The oracle `was_outvoted` | The old one was wrong, since a rack can gain a majority. The excuse was too wide | The majority must be there at the eviction, and the cut too. 600 seeds pass |
| The oracle `revoked_at` | The old one was wrong: no news leaves a node that dies within 200 us | A new test demands the news after 200 us, and with no delay if the node has a survivor |
| The audit's `job_ends` | The old one was wrong | Five doctored records lie just outside the excuse |
| Input from before the loop, in `mishaps.rs` | It demanded the exact output, and now [an error](bugs/recovery-rewinds-a-stream.md) unless the model rewinds. That is better than a wrong success | The refusal is a known issue, with `reader_that_keeps_its_place_is_refused` |
| `lose_last_rank` in `files.c` | The old one was wrong: it waited for `MPI_File_get_size` to show half of an atomic write | Two ranks call that again, and must have the error within the 10 s |
| `MPI_Win_free` in `windows.c` | Two checks accepted any class of error | They demand that of the window's earlier error |
| Machines with different commands | The old one demanded [a wrong sum](bugs/reused-job-name-mixed-two-commands.md) too, since the two cannot be told apart | It stays, with its step in the changelog |
| Respawns' files and woken machines | They checked only the mechanism | Each also has a whole job in `joining.rs`. Those jobs fail with 8e622f71 |
| Two outages | The same | Each also has a whole job in the simulator's `outages.rs`. Both fail with 8e622f71 |
| `the_examples_wait_out_an_outage` | It was cut from 1,000 legs to 30 after a timeout. On a busy machine 1,000 took 172 s with no fault and 199 s with the outage, so its limit of 300 s was wrong | 1,000 legs are back, and count as hung after 1,200 s |
| `quick_votes.rs` | It became `votes.rs`, with the same sweep of faults. Only the speed is no longer demanded, which is [that fix's cost](bugs/quick-votes.md) | It stays |
| `panic.c` | Nothing was deleted. Two helpers moved to `sandbox.h` | It stays |

## Can the new tests fail?

109 of the tests that were added since 8e622f71 were each run once against that release. They are those of the launchers, Fortran, the detector, finalizing, messages and threads.

| With the release | Tests |
|---|--:|
| Fail | 82 |
| Hang, and were ended after 45 to 150 s | 12 |
| Pass | 15 |

Two tests of Slurm fail there only because the release has no `shoal srun`. `any_mix_is_exact_on_over_128_ranks` may only have waited for its turn.
Of the 15 that pass, most guard against a bug that a later fix had made. So the suite's 13 were also run on the commit before their own.

| Test | Verdict |
|---|---|
| Four in `slurm.rs`, two each in `install.rs` and `witnesses.rs`, and one each in `agent.rs`, `finalizing.rs` and `spares.rs` | They fail or hang there |
| `the_limit_is_not_lowered_onto_the_numbers_in_use` | **It could not fail.** It now also runs with files of the program's own: 8 runs of 8 fail with the release, and 0 of 80 with the fix. With 12 such files, one rank of 20 had only five numbers left even with the fix |
| `a_build_that_only_records_its_widening_flag_is_right_or_refused` | It holds on to what the release did right, so it passes on both |
| `test_a_signal_ends_a_launcher_whose_news_nobody_hears` | Its bug came after the release. It was not run on that code |
| `test_a_link_that_is_slow_for_a_while_costs_no_error_and_no_device` | It had never failed. Its link is now slow for 45 s, not 30, and it runs on for 15 s. Then 2 runs of 6 fail with the release, and 0 of 8 with the fix |
