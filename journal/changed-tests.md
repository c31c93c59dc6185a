# Tests that changed with the fixes

Models that wrote none of the changes read each test that was changed or replaced since 8e622f71. This table has those that were not simply as strict,
and what another such model then did about them. [Older changes](eased-tests.md) have their own page.

| Test | Verdict | Now |
|---|---|---|
| The simulator's `finalizing.rs` and `forgotten.rs` | That a receiver which has given up a peer fails to finalize is meant, and in the changelog. That the sender on a forgotten communicator need not was an easing | The sender's error is demanded again in both, and [mended](bugs/sender-forgets-a-lost-message.md) |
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
| `the_examples_wait_out_an_outage` | It was cut from 1,000 legs to 30 after a timeout. On a busy machine 1,000 took 172 s with no fault and 199 s with the outage, so its limit of 300 s was wrong | The C model's 1,000 legs are back, and count as hung after 1,200 s. The Fortran and Python examples have 300 s |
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

## Changes since 9c28e122

A model that wrote none of these changes judged them by reading. After that, the refusal of arrays of strings was undone, the Fortran and Python examples got their 300 s back,
and the case of `mpirun`'s deadlock got its checks of the status and the output back. The first three rows are back as [trials](../tests/trials) that must pass, and `status_rule.rs` names its two machines. The other looser rows stand.

| Test | Change | Verdict |
|---|---|---|
| `launcher_of_another_build_loses_survivors` | Deleted. The suite has a renamed copy of today's build | **Looser.** Status 0 was a wrong demand of 0.1.0, whose help promises the first cause's status. But nothing now runs a real earlier release, and a first fix passed with the copy and failed with those. Keep the case: demand both survivors, and the status of that release's own launcher |
| `error_late_after_two_faults` | Deleted. `in_a_row.rs` sweeps 30 delays with the same 10 s | **Looser:** only simulated. Keep the real transposes as a test that must pass |
| `status_searches_every_descriptor` | Deleted. A test counts the descriptors that are read | **Looser:** it finds no job and has no limit of 5 s. Keep the old case as a large test that must pass |
| `the_examples_wait_out_an_outage` | 1,000 legs for 30, but 1,200 s for 300 | **Looser** in time, also for the Fortran and Python examples, whose work is unchanged. Give those, and a run of 30 legs, 300 s again |
| `so_it_does_if_open_mpi_lets_ranks_fail` | Ignored before. Now `tolerant_mpirun_deadlocks_in_an_abort`, with 60 jobs | **Looser,** though better at the hang. Demand status 7 or 137, an empty standard output and "code 7" again, and count a miss as a failure |
| The matrix's `has_unchecked_strings` | With modules and flags by hand, any array of strings may be refused | **Looser.** Cells such as `words` and `deferred` were valid tests. It is the recorded cost of a fix for wrong data. Hold one such cell to the right result, as a known issue that is expected to fail |
| The loss of an interface, the Fortran storm, and stalls less waits for a core (4.7, 4.25, 4.12) | Eased earlier, and not restored | **Still looser.** Restore the 5 s or list it with a test, run the 10,000 steps as a long test, and show that the stall's test can fail |
| `status_rule.rs` | Real cuts for emulated ones, under all launchers, with more demands | As strict, and stricter. Its new excuse takes any two machines with status 0, and should name the two that were not cut off |
| The oracle `was_outvoted` | It checks times, but needs no withdrawal | Rightly replaced: it still demands a true majority, and now a cut at the eviction |
| `idle_members_pause_ends_a_window_job` | A suite test with a pause of 11 s for 14 | Rightly replaced: the old pause ran into `MPI_Win_free`, which needs that rank. 11 s is still beyond the 8.7 s that showed the bug |
| `associated_bracketed_parts`, and its case for gfortran 16 | It may be refused after gfortran 12 | Rightly replaced for 16, which miscompiles it. Wrong data still fails. Nothing shows that 13 to 15 need the excuse |
| `a_long_transpose_in_bad_weather_ends_in_time` | Ignored and failing before. Now among the slow seeds | Rightly replaced: the same seed and limit, and any other reason fails the test |
| A stuck message on a forgotten communicator | The sender's success is no longer demanded | Rightly replaced: that was the bug, and its error is now demanded by a test that is expected to fail |
| Three tests in the agents' `budget.rs` | Expected to fail at 200 | As strict: exceeding 440 or 330 still fails them |
| The audit's doctored error of `MPI_Finalize` | It comes 7 s later | As strict: the checker is tighter, and a new record covers the short cut |
| The cases of the early message and the closed stream | They now show what is left of those bugs | As strict: `rollback.rs` has both old triggers |
| Eleven other deleted cases: a forked child, an early crash, `head`, `_exit`, two cycles of locks, libfabric's files, a racing thread, `mlockall`, `MPI_Sizeof`, mpi4py | Each became a suite test | Rightly replaced: each keeps its trigger, and must now pass. A signal stands for the thread, and calls by hand for the old object |
| The oracles of the budget and of damage, `recoveries.rs`, `growing_tags`, `files.c`, `windows.c`, the slow libfabric link, the tidal model, `so_is_a_dead_node`, and seven tests that were expected to fail | Excuses went, or demands were added | As strict, and stricter |
| The soak's mix | Seeds with every call have 29% for 39%, and new ones with windows 10% | As strict: the same oracles. Some indices now give other seeds |

Two tests of test_faults.py cut a link between processes that have no descriptor left, and demanded an error though a third host could relay. The promise says otherwise.
They [now cut a link with no way round](bugs/no-files-hide-a-way-round.md), with the same limits.

## Staging that a slow machine broke

| Test | What went wrong | Change |
|---|---|---|
| `the_forecast_survives_a_crash_before_its_first_checkpoint` | On a slow machine its crash at 100 ms preceded the first pass. The forecast was exact, but the model had no cause to print "stepping again" | That crash stays, in a test that takes the library's line as the evidence of a recovery. A second crash, inside the first pass, must give "stepping again from step 0" |
| The audit's `DoctoredRecords` | The job had made no allreduce before its crash at 1 s, so there was none to doctor | A record that lacks a call must still pass the checker. Then one with a later crash is made |

## Changes since f18eb03a

A model that wrote none of these changes judged them by reading, up to 3d3123d2. `test_faults.py` and `polling.rs` are judged from 9c28e122.

| Test | Change | Verdict |
|---|---|---|
| `a_get_from_a_target_that_computes_takes_under_a_millisecond` | A failed measurement is repeated up to 60 times if the job waited for cores | **Looser:** it reruns until it passes. The excuse needs only 0.5 to 25.5 ms, summed over all threads and 200 rounds, inside a get or not. Free cores may give that. Run `computing` with no repeats, or drop single gets by their own wait, quick or slow, and judge once |
| `a_hundred_thousand_communicators_of_every_kind_leave_memory_level` | 300 s in all became any standard error in each 150 s | **Looser** in time, as strict in work and memory. Only the runner's two hours end a slowdown, or a hang that prints warnings. Restore the 300 s, or count only `round` lines and bound the total by the warm-up's pace and by processor time |
| `polling.rs`: loops that fetch news | New since 9c28e122. It demanded no error for a minute, and now demands one at 15 s | **Looser** than its first form, as the cost of mending a hang. The README lists the needless error, but only the late one has a failing test. Keep the old assertion as expected to fail, and add one for stores beyond 60 s |
| `polling.rs`: the rest | New loops under locks, and a bound for puts | As strict, and stricter |
| `search_misses_the_way_round_two_racks` | Deleted, for unit tests in `detours.rs` | **Looser:** only simulated, with one sender. The real job still failed 3 runs of 18 under load. Keep it as a trial that must pass, and on crowded cores as a known issue |
| `relay_with_few_files_fails_a_link_with_a_way_round` | Now `relay_with_few_files_is_slow`, which also demands 10 s | **Looser:** a failed job is still the expected failure, so the fix is held only in simulation, at half the size. Exit with 2 if the job fails |
| `damage_on_libfabric_strands_a_message` | Deleted. A mock repeats one message | **Looser:** it holds the traced cause, but has no real damage, under which one job of 90 still crashed. Keep the script as a trial that must pass |
| `spinning_provider_hangs_the_job` | Deleted. A mock spins in `fi_tsend` | **Looser:** the real spin was in `fi_cq_read`, which has its own guard, and 45 s became 300. Spin there too, and demand the 45 s |
| `status_misses_a_slow_link_after_a_respawn` | Deleted. A test checks who is timed | **Looser:** no link is slow, and no verdict is checked. Keep the script as a trial that must pass |
| `status_blames_a_rank_that_was_replaced` | Deleted. Any verdict but `STOPPED` passes, with "left out" | **Looser.** Slow rank 2 again, and demand `STRAGGLER: rank 2` |
| `joined_launcher_outlasts_its_job` | Deleted. The new node has one rank, which is stopped | **Looser:** no rank is killed while stopped, and the 30 s went. Stop two, kill one, and demand the end within 30 s |
| `assert_fails_only_after_a_cut` in `test_faults.py` | Back since 9c28e122, with four hosts in two halves | Rightly replaced: the old one demanded an error where a third host could relay. The limits and assertions are the same, and the old cut's two tests must pass again |
| The audit's `due_status` | 137 for 0 after a kill in `MPI_Finalize` | Rightly replaced: nobody recovers from that death. Only one status passes, and a doctored record shows it |
| `a_spare_takes_no_late_array_back_to_an_older_checkpoint`, `former_spare_lacks_a_first_value` | Success for a refusal. The case is deleted | Rightly replaced: the refusal was the bug. The disk must be read, and a value from the future still fails |
| `a_wait_fails_in_time_if_the_forgotten_groups_frames_or_the_answer_are_stuck`, and the stuck message in `finalizing.rs` | The sender must fail too | Rightly replaced: its success was the bug |
| `kept_records` in `rollback.c` | A newline passes for no record | As strict: the file has no newline, and the job must still fail with the same words |
| The forecast's crash before its first checkpoint | Split in two | As strict: the crash at 100 ms keeps its digest, and the other must step again from 0 |
| The audit's `DoctoredRecords` | A later crash if there is no call to doctor | As strict: only the staging repeats, and each record must pass the checker |
| `muster_meets_a_neighbourhood_collective`, `libfabric_sends_to_the_programs_socket`, the parked stream | They now show what is left of those bugs | As strict: `mismatches.rs`, `libfabric.rs` and `streams.rs` have the old triggers. The muster's short block is only simulated |
| The healed outage, the respawn on a full disk, half-written checkpoints, the unshared join directory | Each became a suite test, with a stand-in for its fault | Rightly replaced: a stopped launcher, a folder in the file's place, removed files and separate folders give the same cause |
| Ten other deleted cases: a closed input, extended reals, two of `fork`, a lone restore, an idle spare, mpi4py, a pipeline, Rust's world, subscripts | Each became a suite test | Rightly replaced: each keeps its trigger, and must now pass |
| `second_program_is_refused_under_respawn` | A suite test, and a new case for what is left | Rightly replaced: both programs must run |
| The vote after outages, the muster against `MPI_Wait`, the port with no queue | Expected to fail before | Stricter: the same work and seeds must pass |
| `two_faults`, `many_descriptors`, `other_build` | Back as trials, outside CI | As strict: two are unchanged, and the third demands both survivors and exact statuses |
| `count_stalls`, `storm.c`, the 10,000 steps, `status_rule.rs`, `link_tests.rs`, `arrays.py`, two tests in `spares.rs`, Global Arrays | Excuses went, or demands were added | As strict, and stricter |
| `released.f90`, `relieved.c`, `series.c`, `lock_order.c`, `careless_pass.rs`, `outages.rs`, two cases on busy cores | New cases, or shared code | As strict: the old cases keep their demands |

The ten looser rows were restored afterwards. A model that wrote none of these changes read these forms. All ten do what was demanded, and nine are rightly restored.
The straggler's 100 ms are fair, since `status.rs` holds 5 ms. The relay is **still looser**, because `check.py` lets status 2 pass. Add a trial that accepts only 0 or 1.

| Test | Now |
|---|---|
| Quick gets | One measurement, of 100 gets of each kind. A get is left out, quick or slow, if the job waited over 0.5 ms for cores in it |
| 100,000 communicators | Only `round` lines count as progress. A rank may use 300 s of processor time. Without its waits for cores, the job may take 300 s, or three times what the warm-up's pace gives |
| `polling.rs` | The old assertion is expected to fail, and so is one for stores beyond 60 s |
| Two racks | A known issue on a crowded core. Without the crowd, it is a trial that must pass |
| The relay with few files | A failed job gives status 2 |
| Damage on libfabric, and the slow link after a respawn | The old scripts are [trials](../tests/trials) that must pass. As before, the first demands only that each job ends |
| The spinning provider | The mock also spins in `fi_cq_read`, and each job must end within 45 s |
| The stopped rank that was replaced | Rank 2 must be named as the straggler. It is 100 ms late, where the old case had 10, so that it stands out on a busy machine |
| The launcher that has joined | Two ranks are stopped and one is killed. The launcher must end within 30 s of the job |

## Changes since 1f84aeeb

A model that wrote none of these changes judged them by reading, up to 0a8555fe.

| Test | Change | Verdict |
|---|---|---|
| `series.c` | 13749b62 overwrote it with the program for `requeue.sh` | **Looser,** and broken: 13 tests of `streams.rs` and two known issues have lost their faults. Restore the file of a265bd61, which is as strict, and rename the new program |
| The oracle's `unavoided_since` | A broken link dooms a call only from the last frame that went round it | The old one was wrong, but this is **looser** than its seed needs. Any frame counts, of other ranks or in the sound direction, and even one that comes after the 10 s are over. A second fault can then hide a late error. Follow the frames only until the call has waited 10 s for one, and count only those in a broken direction between the call's ranks |
| `allocatable_extended_reals_are_summed_as_quads` | Deleted, for `operands.F90` | **Looser:** a sum of scalars comes first and is refused, so the allocatable array never is. Also build it without that sum |
| `a_read_of_a_pipe_shows_even_if_fortrans_buffer_supplies_it` | 500 lines for 4, when a fix was undone | As strict as the old case, but **looser** than its first form. The README lists the wrong answer with 4 lines, but its test has only Python. Keep them as expected to fail |
| `sigterm_leaves_the_wait_for_a_silent_nodes_spare`, `respawn_waits_for_a_stopped_inner_wrapper`, `joined_node_leaves_its_stopped_rank_unreplaced` | Each became a suite test | **Looser** in time only: they have 80 or 90 s in all. Demand again the end within 30 s of the signal, `--timeout 45`, and `SHOAL_OUTAGE_DEADLINE=25s` |
| `it_is_out_before_it_can_make_another_call` | Now `it_is_out_before_another_agree_can_end`, with the engine unchanged | **Looser** than its first form. No promise puts the rank out inside the free, but the new agree's result is ignored, and no other call is tried. Demand that the agree fails on that rank, and a collective too |
| The chain whose first run a backup brings back | A refusal for a success | Rightly replaced: the success deleted the backup. A twin with a lock must still resume from step 6 |
| `a_suspension_reaches_nodes_that_have_joined` | It picks the rank by name, and waits until that has stopped | As strict: only the staging changed |
| The audit's seeds with spares, no majority and a lasting cut | `SHOAL_OUTAGE_DEADLINE` is 30 s | Rightly replaced: the old one called a hang at 90 s what P71 allows for 630 s. The spares must still leave, and the limits of 10, 30 and 90 s are the same |
| Ten other deleted cases: a file that is open twice, a former spare's wrapper, two sums of quads, an overstated receive, two of units, Python's empty array, stores in a rank's own window, libfabric's socket | Each became a suite test | Rightly replaced: each keeps its cause, and must now pass |
| The cases of polled input, the freed array, `srun`'s lost result, the spare behind a filter, and spares after SIGTERM | They now show what is left of those bugs | As strict: `streams.rs`, `checkpoints.rs` and `spares.rs` have the old triggers |
| The panic in `errors.rs` | A forbidden call provokes it | As strict: the old job stays too, with the same status and survivors |
| `detour_is_late_on_crowded_cores` | 40 busy sessions for 15 processes | As strict: it is expected to fail, with the same 10 s |
| The input that another program appends to, `serial_tool.c` | It must now pass, or makes another call | Stricter |
| `arrays.py`, `formatting_thread.f90`, `lock_order.c`, `relieved.c`, `usurper.c`, `window_completion.c`, `roster.rs`, the trial of damage on libfabric | New cases, or shared code | As strict: the old cases keep their demands |
