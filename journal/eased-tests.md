# Tests that had been eased

A review of 8e622f71 listed tests that were changed after they had failed, deleted or made to run alone, and known issues that left the list with no fix.
A model that wrote none of those changes brought the old demands back. The rows have the review's numbers. [Later changes](changed-tests.md) have their own page.

"Listed" means that the old demand failed, and got a line in the known issues and a test that is expected to fail. Each bug's own page says whether it has since been mended.
Real runs were on 32 cores at a load of 30 to 430.

| Row | What was eased | Verdict |
|---|---|---|
| 2.2 | mpi4py's gathers and scatters are excused | **[Listed](bugs/invalid-call-fails-the-one-before.md)** with 4.6 |
| 2.4 | Three of MPICH's tests are excused | They demand what neither MPI nor the promises do: that a free in an epoch is detected, and that a handler can clear a code. A put before such a free still arrived (one run) |
| 2.5 | CI ran none of eight failing seeds | Already restored: they are plain tests in the simulator's `faults.rs` |
| 2.6 | Linked tests were not expected to fail | **Listed:** three in the agents' `budget.rs`, a scan in `plans.rs`, and `calls_in_flight_exceed_the_shared_budget` (382 MiB for 256). `memory.sh` still asserts nothing: it needs guests, and none was run |
| 3.11 | Getting past a flood takes signatures | **Not reproduced,** so it stays a limit in the design. With signed packets dropped and listeners that overflowed, a job of two hosts still connected and finished. Without signatures the kernel cannot tell a member's connect from a stranger's before it queues it |
| 3.25 | Each bad link costs its own 3 s | **Listed** with 4.7. To search sooner would take more needless detours. For processes with no descriptor, [see the fix](bugs/no-files-hide-a-way-round.md) |
| 3.27 | The soft limit on files is lowered | **Listed:** `soft_limit_on_files_is_lowered` |
| 4.1 | The replay test passes over trials' hellos | The old test was wrong (read). A hello that was kept from its listener is a first call, and nothing tells it from a late one. It took altering the traffic, which the promise excludes. A second use gets no answer, and a unit test holds that |
| 4.2 | The test of a libgfortran hidden in a library went | It demanded the loss of the lines, and cannot be built: neither Debian's `libgfortran.a` nor conda-forge's 16.2 links into a library (tried). The loss itself is row 5.1 |
| 4.3 | A window that an exit handler frees is no longer served | **Listed:** `a_window_is_served_until_an_exit_handler_frees_it` |
| 4.4 | Any cut excused an error of `MPI_Finalize` | **Restored** for cuts of under 1.5 s, with a doctored record. Longer ones were listed already, as `finished_job_fails_in_finalize` |
| 4.5 | The audit's `lacks_its_peer` and `lacks_quorum` | The old checks were wrong: the promises name both errors. Each excuse now has four doctored records just outside its bounds |
| 4.6 | A barrier in `other_calls_go_on` | **[Listed](bugs/invalid-call-fails-the-one-before.md)** |
| 4.7 | The loss of an interface had 8 s for 5 | **Listed:** `bad_links_that_are_met_in_turn_cost_no_more_than_one` demands the 5 s in virtual time. The real test keeps 8 s, since it meets links in turn only by chance. 90 runs stalled for 3.3 s at most. Then one of three failed at 5 s on a crowded machine, and its message was not kept. On one busy core, one of six took 5.01 s. No trigger makes that repeat, and the promise is 10 s. The old 11.3 s was not seen, and not traced |
| 4.8 | The 10 s ran from the second fault | Right where the first has a way round, and so owes no error. With none it took 14.9 s: **[listed](bugs/partition-hides-a-broken-link.md)** |
| 4.9 | `so_at_the_worst_moment` went | Its link has a way round now, and its successor sweeps that moment. For a link with none, see 4.8 and 5.6 |
| 4.10 | Short packets pass the simulator's queues | It hid a real bug, which was listed already, as `transpose_behind_short_queues_false_alarm`. The simulator still has no plain queue |
| 4.11 | Slow detours had 100 ms for 200 | **[Listed](bugs/slow-detours-in-a-row.md)** |
| 4.12 | Waits for a core are taken off a stall | The old test was wrong, since it blamed lost packets for such waits. **Restored** for every step that waited under 50 ms, and those stand for all. It **was not seen to fail**: with all datagrams dropped it counted 1 stall of 15 allowed |
| 4.13 | A healthy job may have a straggler | The old test was wrong at 32 ranks a core, where stragglers are real (read). **Restored** for six ranks with steps of 0.1 s: 12 runs of 12 |
| 4.14 | `so_is_a_dead_node` ran alone | **Restored** |
| 4.15 | The test of quick gets runs alone | **Listed:** `gets_are_slow_on_busy_cores`, where 5 to 14 of 100 are quick |
| 4.16 | An abort under a tolerant `mpirun` was ignored | **Listed:** `tolerant_mpirun_deadlocks_in_an_abort` repeats it until it hangs, and replaces the ignored test |
| 4.17 | The batch host's children are killed first | The old test was wrong (read). The kernel woke its stopped orphans, which then acted on other hosts. No host without power does |
| 4.18 | An agreement had a second more | Already restored, when the quick votes went |
| 4.19 | Three times in the simulated fabric | The old ones described a model of the channels, which is deleted (read). The new ones are the real channels' constants, and all within the 10 s |
| 4.20 | Damage was timed from the first frame that met it | **Restored.** That seed and CI's others in bad weather pass |
| 4.21 | No death in an outage of three racks | **Restored,** as 300 more seeds. A rack may evict only if it truly has a majority |
| 4.22 | Budgets of 440 and 330 packets for 200 | **Listed.** Each test holds its old peak, and then fails at 200. The peaks are 437, 325 and 328 |
| 4.23 | Shared rings have 32 MiB for 20, and 112 for 64 | The old limits described the old design, and are no promise. 1x66 takes 27 MiB. The new limit follows from the node's budget of 256 MiB, which is unchanged |
| 4.24 | Steps may send more segments than datagrams | It held in 20 runs of 20, but once only just. On one busy core it fails. **Listed:** `steps_go_by_tcp_on_busy_cores` |
| 4.25 | Fewer steps, and the storm kills all of a paused node | **Restored:** both lengths, and the old storm, whose [hang](bugs/joined-launcher-outlasts-its-job.md) is mended. Under load, the 10,000 took 108 and 185 s of the harness's 300 |
| 4.26 | On verbs, a later clock and a given rate | The old clock was wrong, since it ran before the fault (read). The misread rate is in the known issues, with no test. Not run |
| 4.27 | `memory.sh` has 48 peers for 256 | It never asserted anything. `test_verbs.py` holds a device with 256. Not run |
| 4.28 | The forecast's timer, and `growing_tags` | The timer models the testbed, and [a trace](forecast.md) corrected it (read). The old counts of tags are **restored** beside the new: 2.0 times at most in 20 runs, of 5 allowed |
| 4.29 | Four changes of staging | Three old tests were wrong (read): 4 bytes need no TCP, a death may fail the calls before it, and the takeover was meant for the datagram sockets. The wait of 1 ms steps round [a real gap](descriptors.md) of 0.4 ms, for a program that replaces descriptors which are not its own |
| 5.6 | Idle bad links are timed from when data waits | The old demand stands where there is no way round. The error took 43.8 s: **[listed](bugs/idle-link-is-found-late.md)** |
| 5.7 | A broken link and then a partition or a pause | See 4.8. The other tests were of probes, which are gone. So was `nor_if_new_packets_overtake_that_queue`, which has no successor |
| 5.8 | Two seeds were never traced | 5000880010179 passes in CI. 2000880000458 **failed unseen**, with a call of 102 s, while it was ignored as large. It takes under a second, and has the three traits of [the slow seeds](loosened-checks.md#the-four-slow-seeds): **listed** with them |
| 5.9 | `soundings_swamp_one_slow_node` was not run again | Run once more: none of 512 ranks had an error. `checks_leave_room_on_a_slow_link` stands for it |
| 5.10 | `repair_after_a_smaller_mtu_is_slow` went | Run again: six of six were in time. `make audit` has its seed. The 22 s on crowded cores is in the known issues, with no test |
| 5.11 | `bad_link_to_an_exit_handler` went | **[Listed](bugs/bad-link-to-an-exit-handler.md),** with a node that gets no large packets: 28 s |
| 5.12 | The oracle allowed a stall 370 packets a second | **Restored** to 200. CI's 16 seeds with many nodes pass, and so do those with 397 and 407 |
| 5.13 | Three wrong answers now end the job | An error is better than a wrong success (read). The valid program that is refused was listed already, as `hidden_in_place_is_refused` |

Rows 5.1 to 5.5, on unflushed output, Fortran's buffers and descriptors, were not judged here.
