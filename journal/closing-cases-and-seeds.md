# The known cases, soft-RoCE and the seeds after batches, bands and the tree

These ran at 71ee9c5e, in a release build, on one machine of 32 cores beside the full CI. The load was 50 to 450, and hosts are emulated. **No run gave a wrong answer or lost data.**
They starved that CI, so they were cut to three cores and to jobs of 16 ranks. Neither the cases nor the seeds were finished.

| Check | Run | Passed | Not run |
|---|--:|--:|--:|
| Outside cases of earlier bugs, but for the 22 on lost data, stored checkpoints and silent waits | 335 | 322 | 39 |
| Tests on soft-RoCE | 10 | 9, and 1 failed as expected | 0 |
| Fresh mixed seeds of the simulator | 179,788 | 179,787 | 120,212 of 300,000 |

Later commits change the keeper's sharing and its note of a `realloc`, and remove a request to valgrind. These checks did not see them.

## The cases

Seven show their bug, and each is a [known issue](../docs/known-issues.md) with a test.

| Case | Outcome |
|---|---|
| `memcheck_fails_an_empty_program` | [A datagram's MAC](trial-of-sites.md#valgrind). That report is new with the cipher of batches |
| `launcher_of_another_build_loses_survivors` | The survivors finish, [with the status that 0.1.0 gives](bugs/launcher-of-another-build-lost-survivors.md) |
| `full_relay_fails_a_link_with_a_way_round` | No error, but not done in its 100 s at a load of over 250. It held at 63481701, and [fails with a starved relay](bugs/full-relay-fails-a-link-with-a-way-round.md) |
| Broadcasts in a row, a write with holes, a short gatherv, a barrier of one rank | [Still slow](../tests/known/four_patterns_are_slow) |

Six could not be staged.

| Case | Why | Outcome |
|---|---|---|
| `tidal_dies_after_a_pause_in_its_output` | It stops the keeper, which writes nothing | A copy that stops the model holds |
| `fortran_recipe_fails_with_status_0` | The example waits 10 minutes for a majority | It holds with `SHOAL_OUTAGE_DEADLINE=10s` |
| `ppr_node_leaves_ranks_unbound` | It had three cores | It holds on four |
| `rust_pass_that_met_a_fault_succeeds` | No rank printed its error before the restart | The total was right. Not repeated |
| `agree_hangs_once_others_forgot_comm` | No rank missed the announcement | All had the result within 1.4 s. Its delays may not fit agreement along a tree. Not traced |
| `ship_drops_a_second_block_for_one_rank` | It printed nothing in 600 s, and begins with a build at low priority | Not repeated |

Most of the 39 that did not run have over 16 ranks. At 63481701, where 379 of 391 cases held, 30 of them held.
`recipe_fails_healthy_ranks_in_an_outage` showed [its listed bug](bugs/repeats-after-an-outage.md) there. Three could not be staged on the crowded machine: `detour_is_missed_after_many_respawns`, `vote_takes_a_millisecond_a_node` and `large_ledger_loses_healthy_ranks`.
**Five have run on neither commit.** They time errors in large jobs, and need a quiet machine: `transpose_cut_link_found_late`, `halo_cut_link_found_late`, `blocked_ports_found_late`, `idle_receives_put_error_off` and `halo_with_freed_peer_fails_late`.

## The seeds

`tests/run soak --mixed` ran 148,596 seeds from 720,000,000 on, and 31,192 from 721,000,000 on. They had 406,467 faults and 72 million right answers.
The slowest error took 9.6 s, and the slowest agreement 29.9 s (simulated). That mix has no seeds with weather or with over 100 nodes.

Seed 5500720002371 failed. The library is right, and [the oracle counts a revocation that was never made](bugs/oracle-counts-an-unmade-revocation.md).

## All of them, at 6013e408

These ran on a release build, all at once, at a load of up to 310. The seeds ran beside them and beside CI at idle priority. **No run gave a wrong answer or lost data.**
1345ff66 differs by [the mend of piped input](bugs/set-up-gets-the-steps-input.md#on-a-spare) and by [writing runs in order again](files.md#an-independent-write-with-holes). What is marked * ran on it, on a calmer machine.

| Check | Run | Passed |
|---|--:|--:|
| Outside cases of earlier bugs; four that time errors in large jobs* | 396 | 385 |
| Those on lost data and stored checkpoints, again* | 17 | 17 |
| Scenarios of the history, with 2.3 million calls | 73 | 73 |
| Jobs of the record, with 65,951 calls | 18 | 18 |
| `accept exact`; again* | 8; 8 | 6; 8 |
| `accept faults`; `accept weather`* | 18; 6 | 18; 6 |
| Tests on soft-RoCE | 10 | 9, and 1 failed as expected |
| Mixed seeds, 50,000 from each million of 730 to 735 | 300,000 | 299,997 |

- **Five cases show known bugs:** a launcher of another build, the old recipe in an outage, and three slow patterns. The write with holes held only with the mapping, which is gone.
- **Two cases and two sweeps of `exact` ran out of time** in the first minutes, at the highest load. The cases were `exit_of_a_forked_child_gives_wrong_sums`, which takes that for a hang, and `column_transpose_beside_steps_hangs`.
  Their programs took about as long under 73dd8bbe in four runs side by side, and all four held on the calmer machine. No job was examined while it was slow, so load is the likely cause and not a proved one.
- **Four could not be staged.** The tidal pause and the Fortran recipe are as above. `detour_is_missed_after_many_respawns` did not reach its cut.
  `transpose_cut_link_found_late` waits for an error and gets none: in a run of its control at 73dd8bbe, the data went round the cut link.

Three seeds are late. Each is a known issue with a test, and none was traced further than its faults.

| Seed | Late | Faults |
|---|---|---|
| 5000731046757 | An error after 10.07 s | A link stops, and 2.6 s later another of the same node |
| 5500734028179 | An error after 11.1 s | A link drops large packets, and a node pauses for 3.3 s |
| 9500731046199 | A vote of 30.5 s | A pause, a loss of power and a series of partitions, while nodes join |
