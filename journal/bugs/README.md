# Bugs

One file for each cause: how it showed, the fix, its test and its cost. Those that are still open are the [known issues](../../docs/known-issues.md).

- [One lost host gave a report for each node](a-report-for-each-node.md)
- [After one crash, a small disk took no more checkpoints](abandoned-checkpoint-fills-the-disk-for-good.md)
- [An abandoned pass's text was written into the result at exit](abandoned-pass-writes-into-result-at-exit.md)
- [An abort got the status of a crash that was over](abort-got-an-old-status.md)
- [Under Hydra, an early abort now and then gave status 9](abort-in-start-up-under-hydra.md)
- [A passive access failed if its target waited in `MPI_Finalize`](access-to-a-rank-in-finalize-fails.md)
- [An acknowledgement hid a refused message](acknowledgement-hides-a-refused-message.md)
- [A rank in doubt did too much in a collective, and too little in an abort](acting-in-doubt.md)
- [`MPI_Get_address` gave the address of a freed copy](address-of-a-section-is-a-freed-copy.md)
- [Under AddressSanitizer a recovery killed every survivor](address-sanitizer-kills-the-survivors.md)
- [An outage inside an agree costs the ranks that do not repeat it](agree-split-by-an-outage.md)
- [An agreement that was run again left out a silent rank](agreement-run-again.md)
- [Thousands of agreements starved the heartbeats, and were late](agreements-starved-heartbeats.md)
- [With `mpi_f08`, an allocatable array of `real(10)` was summed as `real(16)` again](allocatable_extended_reals_are_summed_as_quads.md)
- [Uneven all-to-alls kept tens of megabytes of plans](alltoallv-keeps-tables-of-slabs.md)
- [`MPI_Alltoallv` matched `MPI_Alltoallw`](alltoallv_matches_alltoallw.md)
- [Another thread's call turned off the check for a freed copy](another-threads-call-turns-off-the-copy-check.md)
- [A member without the communicator answered only an asker that was cut off](answer-went-to-one-asker.md)
- [A struct type built by appending took the square of its fields in memory](appended-struct.md)
- [An array with bounds from 0 was taken for a copy](array-from-zero-is-taken-for-a-copy.md)
- [An array that was protected again got the first value of its earlier life](array-protected-again.md)
- [An array that `x = pack(...)` had allocated was sent as its first element](array_assigned_from_an_intrinsic_is_sent_as_its_first_element.md)
- [Three kinds of section moved the wrong elements with `mpi_f08`](associate-of-a-section-moves-wrong-elements.md)
- [`associate (east => u(grid%nx, :))` sent the wrong elements](associate-with-a-component-subscript-sends-wrong-row.md)
- [Two files of ECMWF's FIAT do not compile](associate_name_for_a_dummy_is_refused.md)
- [An array that `pack` had allocated was summed wrongly through a dummy `type(*) :: x(:)`](assumed_type_dummy_of_a_packed_array_sums_wrongly.md)
- [Survivors could not get a file's size in atomic mode](atomic-size-after-a-crash.md)
- [An attribute was missing while another thread set it again](attribute-vanishes.md)
- [The audit forgave a kill in `MPI_Finalize`](audit-forgave-a-kill-in-finalize.md)
- [A directory that is restored from a backup which never deletes is refused](backup_that_never_deletes_is_refused.md)
- [A bad link to a rank in an exit handler was not found](bad-link-to-an-exit-handler.md)
- [Under Slurm, a bad `-wdir` was blamed on the program](bad-wdir-blamed-the-program.md)
- [Under PBS and LSF, a rank 0 on another node got an empty input](batch-jobs-input-is-dropped.md)
- [A buffer of a `block` that began an OpenMP region did not compile](block_in_an_openmp_region_does_not_compile.md)
- [Blocked ports held up the dials behind them](blocked-ports.md)
- [A blocking Fortran call ran over the copy of a section that was too short](blocking_call_overruns_its_copy.md)
- [A broadcast into a vector subscript delivered nothing](broadcast-into-a-vector-subscript-is-lost.md)
- [`MPI_Bsend` found no room, though all earlier messages had been received](bsend-finds-no-room.md)
- [A buffer that was passed by `%VAL` or `%REF` crashed](buffer-passed-by-val-crashes.md)
- [A receiver that woke read a buffer that its finalized sender had reused](buffer-read-after-finalize.md)
- [Reads of a pipe from Fortran's or Python's buffer are not seen](buffered_piped_input_is_read_on_after_a_recovery.md)
- [A burst of signals held up the launcher's end](burst-of-signals-held-up-the-end.md)
- [Ranks on crowded cores took a healthy link for broken](busy-ranks-take-a-fast-link-for-broken.md)
- [A blocking call in the destructor of a thread's key panicked](call-in-a-keys-destructor.md)
- [Calls that make something, and calls between two sides, escaped the signature](calls-that-escaped-the-signature.md)
- [A cancelled `MPI_Isendrecv` was delivered](cancelled-isendrecv.md)
- [A send that was not cancelled was dropped](cancelled-sends.md)
- [`10M` meant ten months](capital_m_means_months.md)
- [A handler that passed SIGTERM on left the job running](chained-handler-swallowed-sigterm.md)
- [A partition that changed after `MPI_Pready` was delivered](changed-partition.md)
- [A changed send buffer jammed a healthy link](changed_send_buffer_breaks_the_link.md)
- [The check excused results that the set-up had wiped](check-excuses-a-wipe.md)
- [The check excused differences that it had seen](check-excuses-what-it-has-seen.md)
- [The check refuses a diagnostic, and a polled command](check-refuses-diagnostics-and-commands.md)
- [The check refused three right models](check-refuses-right-models.md)
- [The check refuses a plain halo if arrays have global indices](check_refuses_a_halo_with_global_indices.md)
- [A disk with room for three checkpoints filled for good](checkpoint-disk-fills-for-good.md)
- [A checkpoint reached the disk before the records that it followed](checkpoint-outlives-the-records-before-it.md)
- [The checkpoint was removed though the launcher had lost the result](checkpoint_is_deleted_though_the_launcher_lost_the_result.md)
- [Checks took the only socket from the tests of a link](checks-starve-the-tests-of-a-link.md)
- [The child of a rank that was left out changed a shared window](child_of_a_left_out_rank_spoils_a_window.md)
- [`shoal status` named each node's first rank as a straggler](chores-passed-for-computing.md)
- [The test of 100,000 communicators failed on a slow machine](churn-test-ran-out-of-time.md)
- [Closing a file after a shrink failed the recovered job](close-after-shrink.md)
- [A closed standard output killed the rank](closed-standard-descriptors.md)
- [A program that closed Shoal's descriptors was told of an internal error](closed_descriptor_is_an_internal_error.md)
- [A rank that had closed its standard output printed into its checkpoint](closed_stdout_damages_confirmed_checkpoints.md)
- [A close was taken for a read, and a rewind hid one](closing_an_input_fails_a_recovered_model.md)
- [The flags of CMake and of pkg-config together printed an error](cmake-and-pkg-config-name-the-plugin-twice.md)
- [Built with CMake, a section sent the wrong elements](cmake-build-sends-wrong-section.md)
- [Naming `MPI::MPI_C` first ended valid jobs](cmake-with-c-first-gets-the-plain-mpif.md)
- [With CMake and `-flto`, widened reals were summed wrongly](cmake-with-lto-sums-wide-reals-wrongly.md)
- [With `FC=mpifort`, CMake could not link C++ with Fortran](cmake-with-mpifort-cannot-link-mixed-code.md)
- [A collective read of a device met a false end of file](collective-read-without-a-size.md)
- [A transpose of columns hung beside small allreduces](column-transpose-beside-steps.md)
- [A commit at the top of the loop hid that a rank's record was lost](commit-at-the-top-hid-a-lost-record.md)
- [A commit confirmed records that were still in a pipe](commit-confirms-what-is-in-a-pipe.md)
- [A commit wrote out only one of the units of a file](commit-flushes-one-of-two-units-of-a-file.md)
- [A commit left the text for a pipe in its buffer](commit-leaves-piped-streams-in-their-buffers.md)
- [A commit did not write out a reopened standard output](commit-leaves-reopened-stdout-in-its-buffer.md)
- [A commit overlooked a rank's probed message to itself](commit-misses-probed-message-to-self.md)
- [A commit missed the units of a Fortran library that Python had loaded](commit-misses-the-units-of-a-loaded-fortran-library.md)
- [A commit succeeded though it could not write out a Fortran unit](commit-overlooks-a-lost-fortran-write.md)
- [A commit passed over three kinds of buffer](commit-passes-over-some-buffers.md)
- [A commit refused safe programs with windows](commit-refuses-a-safe-window-program.md)
- [A commit ended the job because a thread waited in `MPI_Probe`](commit-refuses-a-thread-that-waits-in-mpi.md)
- [A commit skipped a file whose file system had failed](commit-skips-a-file-whose-disk-has-failed.md)
- [A commit skipped a stream that another thread had locked](commit-skips-a-locked-stream.md)
- [A commit crashed beside another thread's write to a string](commit_crashes_beside_a_threads_internal_write.md)
- [A commit crashed if one file was open on two units (a regression)](commit_crashes_for_a_file_that_is_open_twice.md)
- [A stream to a monitor failed a commit](commit_fails_for_a_monitors_stream.md)
- [`MPI_Compare_and_swap` refused an integer of a selected kind](compare_and_swap_refuses_an_f90_integer.md)
- [`MPI_Irecv(cells%depth)` without an interface received nothing](component-without-interface-receives-nothing.md)
- [A copy of `mpiexec` started nothing under Slurm](copied_mpiexec_fails_in_slurm.md)
- [Coverage notes went to one misnamed file](coverage-notes-go-to-one-misnamed-file.md)
- [A job that stops at its CPU limit counts as finished](cpu_limit_stop_counts_as_finished.md)
- [A crash in the first set-up ended the job](crash-before-the-loop-ended-the-job.md)
- [Ranks that crashed during a short cut were never confirmed dead](crash-in-a-short-cut-is-never-confirmed.md)
- [Once the disk had failed, a crash inside a commit ended the job](crash_in_a_commit_ends_a_job_whose_disk_is_gone.md)
- [The launcher killed a crashed rank's wrapper, with status 0](crashed_ranks_wrapper_is_killed_with_status_0.md)
- [Crashes used up a node's staging memory](crashes_use_up_a_nodes_staging_memory.md)
- [A model that always crashed was started again for ever](crashing-model-starts-for-ever.md)
- [Ranks that gave different labels or tags waited for an hour](crossed-calls.md)
- [Two sides of a partition evicted each other](crossed-evictions.md)
- [`MPI_Intercomm_create` named the culprit by its rank in the job](culprit-named-by-its-process.md)
- [A node that was cut off in `MPI_Init` was found after 15 s](cut-in-start-up.md)
- [The abort of a rank that was left out ends its side of a cut](cut_off_abort_ends_its_side.md)
- [A machine that was cut off in an agreement ended with 16](cut_off_agreement_has_status_16.md)
- [A sender's pause puts off the error of a link that damages its frames](damage-behind-a-pause.md)
- [On libfabric, a job stayed stuck after damage and loss had ended](damage_on_libfabric_strands_a_message.md)
- [A damaged header crashes libfabric's software providers](damaged-header-crashes-the-provider.md)
- [A right datatype was refused for the kind of its base variable](datatype-with-an-offset-is-refused.md)
- [A job that had failed exited with 0](dead-job-with-status-0.md)
- [Half-written checkpoints of dead jobs filled the disk](dead_jobs_half_written_checkpoints_fill_the_disk.md)
- [Some waits for messages could never end](deadlines-for-messages.md)
- [A short lack of kernel memory left a rank deaf](deaf-after-a-lack-of-memory.md)
- [A link with a deep queue was called broken](deep-queues.md)
- [A datatype of very many levels overflowed the stack](deep-types.md)
- [The default move changed the answer of a job with no fault](default-move-changes-the-answer.md)
- [Deleting failed under `umask 177`](delete-under-a-umask.md)
- [Deleting needed a free inode](delete-without-inodes.md)
- [A member that had left could not be acknowledged](departed-members.md)
- [A rank's departure overtook its report of a mismatch](departure-overtakes-a-mismatch.md)
- [A member that had left was hidden behind one that computed](deserter-behind-a-late-member.md)
- [Short buffered sends, a detach and then the receives hung](detach-before-receive-hung.md)
- [A pause puts off a detour](detour-behind-a-pause.md)
- [On emulated links, a detour by a respawned process ended the job](detour-by-respawned-rank-breaks-emulated-link.md)
- [After many respawns, a cut link with a way round failed calls](detour-is-missed-after-many-respawns.md)
- [The warning of a detour named a node that does not exist](detour-warning-misnames-a-joined-node.md)
- [`MPI_Comm_disconnect` returned with messages unfinished](disconnect-returned-early.md)
- [Going back to the disk left a later array as it was](disk-rollback-keeps-newer-array.md)
- [`shoal doctor` passed a checkpoint directory that could not be written](doctor-passed-a-bad-checkpoint-directory.md)
- [Dots in the names of nodes hid their racks](dotted-node-names-hide-racks.md)
- [`shoal drain` said that a suspended job had left](drain-takes-silence-for-having-left.md)
- [Each return to the disk cost one more image of memory](each-disk-rollback-leaks-an-image.md)
- [A frozen rank of an earlier job overwrote the next job's file](earlier-jobs-writer.md)
- [A crash before `MPI_Init`, or a sole task's, had status 0](early-crash-had-status-0.md)
- [An older message let a restore undo a one-sided access](early-message-lets-a-restore-undo-an-access.md)
- [A disk that came back empty was never written again](emptied-checkpoint-disk-is-never-used-again.md)
- [A wrapper that ended its serial helper killed a healthy job](ending_a_serial_helper_kills_the_job.md)
- [The ends of a broken link were cut off before they had reported it](error-late-after-two-faults.md)
- [`MPI_File_close` dropped the error of close(2)](error-of-closing.md)
- [Calls that make a group kept errors to themselves](errors-kept-from-those-making-a-group.md)
- [Errors and inquiries did not cross the last link that heartbeats crossed](errors-missed-the-last-link.md)
- [An error waited behind those of other communicators](errors-queued-behind-others.md)
- [After a recovery, one `mkdir` succeeded on every rank](every-ranks-mkdir-succeeds-in-a-recovery.md)
- [Python's exact sum added masked cells](exact-sum-adds-masked-cells.md)
- [`MPIX_Exact_sum` matched the program's own allreduce](exact-sum-matches-an-allreduce.md)
- [A C++ exception left the resilient loop half open](exception_leaves_the_loop_half_open.md)
- [A neighbourhood collective against any other hung](exchanges-had-no-number.md)
- [An excuse outlived its program](excuse-outlived-its-program.md)
- [A SIGPIPE that was excused lost the result file](excused_sigpipe_loses_the_result_file.md)
- [An exit handler could still make a rank send freed memory, or could not finish a collective](exit-moves-requests-onto-copies.md)
- [A forked child's exit gave its parent wrong sums](exit-of-a-forked-child.md)
- [A rank that called `exit` went on sending freed memory](exit-sent-freed-memory.md)
- [A `real(10)` buffer was summed as IEEE quadruple, with success](extended_reals_are_summed_as_quads.md)
- [Asking `suspend-timeouts` for more time ended the job](extending-a-suspension-ended-the-job.md)
- [Records that the last release had written in external32 read as rubbish](external32-old-records.md)
- [external32 padded records as this machine does](external32-padding.md)
- [external32 dropped a stride that was given in bytes](external32-stride.md)
- [After a failed close, a late rank's shared write overwrote synced records](failed-close-rewinds-the-shared-pointer.md)
- [A process that could not listen again stayed deaf](failed-listen-was-final.md)
- [A job that could not write its result deleted its checkpoint](failed-output-deletes-checkpoint.md)
- [The file of a failed pass was never synced](failed-pass-leaves-its-file-unsynced.md)
- [A set-up that ended its job erased the series, or lost its own message](failed-set-up-erased-the-series.md)
- [A persistent collective that one rank failed to start matched its next round](failed-start-lost-its-place.md)
- [A resume that failed deleted the only whole checkpoint](failed_resume_deletes_the_intact_checkpoint.md)
- [Seeds of the simulator that failed](failing-seeds.md)
- [A rank that failed late in `MPI_Init` left a Slurm job hanging](failure_late_in_init_hangs_slurm_job.md)
- [A fault cancelled another thread's receive from its own rank](fault-cancels-own-receive.md)
- [A harmless fault hid a rank's failure](fault-excused-a-failure.md)
- [A hybrid model learnt only at its first fault that it could not recover](fault-in-an-openmp-region.md)
- [A later fault started the ten seconds afresh](faults-in-a-row.md)
- [With 48 files, a job never got back to speed after an outage](few-files-stall-a-job-after-an-outage.md)
- [The fifth shrink on a link that stays broken is refused](fifth_shrink_is_refused.md)
- [NetCDF reported a missing parallel file as "Bad file descriptor"](file-error-leaves-a-stray-errno.md)
- [Only rank 0's `file_perm` counted](file-perm-of-other-ranks.md)
- [The hint `filename` was not the given name](filename-hint.md)
- [`MPI_Finalize` waited twice for a pause beside an idle spare](finalize-beside-an-idle-spare.md)
- [`MPI_Finalize` failed for an outage that was over](finalize-blames-the-outage-before-a-from-group-call.md)
- [`MPI_Finalize` overlooked lost messages](finalize-deduced-its-losses.md)
- [`MPI_Finalize` failed for a message that had arrived](finalize-fails-for-a-delivered-message-on-a-freed-comm.md)
- [`MPI_Finalize` did not always warn of a message that was never received](finalize-forgot-an-unreceived-message.md)
- [A forked child that finalized hung, and broke its parent's links](finalize-in-a-child.md)
- [A signal handler that finalized hung the job](finalize-in-a-signal-handler.md)
- [`MPI_Finalize` succeeded with a freed receive half done](finalize-left-freed-receives.md)
- [`MPI_Finalize` waited twice for one pause](finalize-waited-twice-for-a-pause.md)
- [On libfabric, MPI_Finalize hung on a paused rank](finalize-waits-for-paused-peer-on-libfabric.md)
- [A job that has finished fails if a node is cut off in `MPI_Finalize`](finished_job_fails_in_finalize.md)
- [A job began again although its first checkpoint was on disk](first-checkpoint-on-disk-is-passed-over.md)
- [A build with flags by hand lacks the plug-in, and can pass wrong elements](flags-by-hand.md)
- [With flang, a short kind summed wrongly, and two right programs were refused](flang-kinds-padding-and-empty-windows.md)
- [A network that kept flapping held a rebuild for 31 s](flapping-network-held-a-vote.md)
- [A full accept queue read as a broken link](floods.md)
- [A Fortran job could not read an earlier run's result](forecast-cannot-read-the-spin-ups-result.md)
- [A freed communicator was forgotten while others still needed it](forgotten-groups.md)
- [`fork` deadlocked with a thread that made a window under the program's own fork-safe mutex](fork_deadlocks_with_a_programs_atfork_lock.md)
- [A forked child died of SIGSEGV if the rank had no free descriptor](forked_child_crashes_without_a_free_file.md)
- [A former spare could not go back to the disk](former_spare_lacks_a_first_value.md)
- [The launcher kills a former spare's wrapper as it saves files, says nothing, and gives status 0](former_spares_wrapper_is_killed_with_status_0.md)
- [The Fortran library aborted if it had no memory for a section's copy](fortran-copy-without-memory-aborts.md)
- [Under `-fcheck=all` a recovery killed every survivor](fortran-debug-build-cannot-recover.md)
- [A Fortran file name kept its leading blanks](fortran-file-name-keeps-leading-blanks.md)
- [A stripped Fortran library that never called MPI could hand on an `MPI_IN_PLACE` that was taken for data](fortran-handed-on.md)
- [Three programs that ran with 0.1.0 did not compile](fortran-of-last-release-does-not-compile.md)
- [A second Fortran plug-in's `MPI_IN_PLACE` was taken for data](fortran-plugins.md)
- [A Fortran library with a private `MPI_IN_PLACE` had it taken for data](fortran-private-blocks.md)
- [Requests on Fortran sections had stale data](fortran-sections.md)
- [A handler that aborted while gfortran held its table of units lost every Fortran buffer](fortran-table-locked.md)
- [A Fortran library that was linked without MPI and hid its symbols had `MPI_IN_PLACE` taken for data](fortran-unlinked-library.md)
- [Frames were sent before the peer had proved itself](frames-before-the-handshake.md)
- [Freeing a communicator beside a blocked receive gave the wrong source](free-beside-a-blocked-call.md)
- [Freeing a shared window waited for nobody](free-of-a-shared-window.md)
- [A new key found the attribute of a freed one](freed-keyval-came-back.md)
- [A receive that an exit handler freed had a gap in its data](freed-receive-has-a-gap.md)
- [Writes whose requests were freed passed a commit](freed-write-slips-through-a-commit.md)
- [Freeing a communicator whose agree had no quorum failed every rank](freeing_after_an_agree_without_quorum_fails_all.md)
- [One outage failed all later `_from_group` calls](from_group_fails_for_good_after_an_outage.md)
- [A drained node that freezes gave a finished job status 137](frozen-drained-node.md)
- [A frozen node held its launcher after the job had ended](frozen-node-held-its-launcher.md)
- [A wrapper that tried again with other arguments held a finished job](frozen_ranks_retrying_wrapper_hangs_shoal_run.md)
- [A full Btrfs disk left a file in atomic mode locked](full-btrfs-lock.md)
- [A full checkpoint disk ended a healthy job](full-checkpoint-disk-ends-job.md)
- [A link that the job itself had filled was called broken](full-links.md)
- [A broken link with a way round ended the job when its relay was full](full-relay-fails-a-link-with-a-way-round.md)
- [A receive from a finalized rank hung if its node was asked too much else](full-table-of-inquiries.md)
- [A message passed one that was lost, if a probe or the earlier receive took any tag](gap-behind-a-wildcard.md)
- [The gate disturbed a healthy model](gate-disturbs-a-healthy-model.md)
- [`real(10)` was summed as quadruple if it came through a dummy `type(*)`](generic_sum_still_takes_extended_reals_for_quads.md)
- [gfortran 11 moved the wrong elements of `class(*)`](gfortran-11-moves-wrong-elements-of-class-star.md)
- [With gfortran 16, a name for `(cells%salt)` sent wrong data](gfortran-16-bracketed-parts.md)
- [gfortran by another name had no checks](gfortran-by-another-name.md)
- [After a recovery gfortran had an old position and length for a unit](gfortran-remembers-a-units-place-and-length.md)
- [Global Arrays built only with `ENABLE_I8=OFF`](global-arrays-needs-narrow-integers.md)
- [A grandchild died of SIGSEGV if its parent had changed user and closed its descriptors](grandchild_of_another_user_cannot_store.md)
- [`MPI_Intercomm_create` guessed what a late leader would bring](guesses-about-a-late-leader.md)
- [One rank's halo excuses results that another's set-up has overwritten](halo_on_one_rank_excuses_anothers_overwritten_results.md)
- [A crash in two threads could take 30 s to end the rank](halted-with-the-loaders-lock.md)
- [A signal that the program handled killed all idle spares](handled-signal-killed-idle-spares.md)
- [After a signal that the program outlived, a machine that lost its ranks failed](handled_signal_fails_a_machine_that_lost_its_ranks.md)
- [After a SIGTERM that it outlived, a job never again waited for a spare](handled_sigterm_ends_all_later_waits_for_spares.md)
- [A handler that was copied to another signal crashed](handler-copied-to-another-signal.md)
- [On a full emulated link, handshakes never ended](handshake-behind-emulated-queue.md)
- [On a link that passes only small packets, handshakes passed for progress](handshakes-passed-for-progress.md)
- [With `-I` by hand, widened reals in a derived type were summed wrongly](handwritten-flags-sum-wide-reals-wrongly.md)
- [A loop of recovery gave up on a broken link after 4 seconds, and not 48](hasty-rounds.md)
- [`./model | head` in a wrapper failed a finished job](head-failed-a-finished-job.md)
- [`| head` fails a finalized program that checks its output, and never stops an endless one](head_fails_or_hangs_a_finalized_program.md)
- [A node that was back from a long cut was left out](healed-node-evicted.md)
- [An outage that heals fails a recovered job, on each machine that had lost its ranks](healed_outage_fails_a_machine_that_lost_its_ranks.md)
- [A link passed heartbeats, but was too narrow for an error](heartbeats-shorter-than-errors.md)
- [A helper that names `MPI_Init` without calling it counts as a rank](helper_that_names_init_counts_as_a_rank.md)
- [Where /proc hid other users, a crash behind `tee` had status 0](hidden-processes-give-a-crash-status-0.md)
- [The `MPI_IN_PLACE` of a stripped library that hides its symbols and is linked without MPI is refused](hidden_in_place_is_refused.md)
- [A stripped library that hides its symbols is refused if its link names `libmpi_fortran.so.1`](hidden_library_linked_by_file_name_is_refused.md)
- [A huge page passed for a leak in two tests](huge-pages-passed-for-a-leak.md)
- [Hydra died as several hosts finished, and lost their last output](hydra-died-as-hosts-finished.md)
- [Hydra died when several hosts crashed at once](hydra-died-of-crashes-at-once.md)
- [After Ctrl-C, Hydra killed ranks that were still saving their output](hydra-killed-slow-savers.md)
- [Hydra killed the survivors of a crash](hydra-killed-survivors.md)
- [Under Hydra, one crash costs more ranks if their wrappers do not `exec`](hydra_kills_the_wrappers_of_survivors.md)
- [Under `-fdefault-integer-8`, `MPIX_Comm_iagree` left each rank its own flag](iagree_under_wide_integers_keeps_its_own_flag.md)
- [A bad link is not found while the rank that needs it computes](idle-link-is-found-late.md)
- [An idle spare had four threads](idle-spare-had-four-threads.md)
- [The pause of a member that nobody needed ended a job with a window](idle_members_pause_ends_a_window_job.md)
- [A buffer that the call ignores ended the job](ignored-buffer-ends-the-job.md)
- [The plug-in could not read some valid buffers](inherited-component-does-not-compile.md)
- [An input that another program had appended to was not parked](input_that_has_grown_is_not_parked.md)
- [An install killed a job that waited at its rendezvous](install-killed-a-job-at-its-rendezvous.md)
- [A handler that aborted lost the output that it had interrupted, and stripped runtimes lost all](interrupted-output.md)
- [An invalid call fails the valid call before it](invalid-call-fails-the-one-before.md)
- [MPI_Iprobe between other messages never heard that its source was lost](iprobe-between-steps-never-fails.md)
- [A loop of MPI_Iprobe never heard that its fifth source was lost](iprobe-of-a-fifth-source-never-fails.md)
- [`MPI_Isendrecv` refused a count that overstated its section](isendrecv_refuses_an_overstated_receive.md)
- [A job failed after it had removed its checkpoint](job-fails-after-removing-its-checkpoint.md)
- [A job went on from another user's checkpoint](job-resumes-another-users-checkpoint.md)
- [A job that changes a file which its set-up has read cannot recover](job-rewrites-what-it-has-read.md)
- [A job that stops at a signal to its models counted as finished](job-whose-models-were-signalled-counts-as-finished.md)
- [Other users could write in a join directory](join-directory-was-shared.md)
- [`--join` refused `--ports` and `--address`](join_refuses_ports_and_address.md)
- [The launcher of a node that has joined outlasts its job](joined-launcher-outlasts-its-job.md)
- [A rank that joined got a partner on its own host](joined-rank-gets-a-partner-on-its-own-host.md)
- [A joined node's launcher deleted the checkpoint of a job that was asked to end](joined_node_deletes_a_stopped_jobs_checkpoint.md)
- [`--join --respawn` does not replace a stopped rank that is its node's only process](joined_node_leaves_its_stopped_rank_unreplaced.md)
- [A keeper missed a program's fork, and its settings](keeper-cannot-follow-the-program.md)
- [The keeper guessed whether its job would resume, and where its files were](keeper-guessed-at-the-resume.md)
- [Keepers were killed while they saved](keepers-are-killed-while-they-save.md)
- [Each keeper got and decrypted every rank's entries](keepers-held-every-ranks-entries.md)
- [A kept group lacked the replaced rank](kept-group-loses-replaced-rank.md)
- [A kill tore classic NetCDF, and parallel or static HDF5](kill-tears-files-that-had-no-undo-log.md)
- [`MPI_FLOAT` and `MPI_DOUBLE` were not held against their buffers](kind-check-skips-most-datatypes.md)
- [`10 end if` turned off the check of sections](labelled-end-if-turns-off-the-section-check.md)
- [`; 10 end if` in a comment or a continued string stopped a build](labelled_end_in_a_string_stops_a_build.md)
- [After many shrinks, a lossy link put healthy ranks out of the job](large-ledger.md)
- [A link that loses only large packets was not found while its sender computed](large-packets-untested.md)
- [A rank whose last thread had ended lived on](last-thread.md)
- [A left-out rank deleted the file that the survivors had renamed into place](late-deletion-of-a-replacement.md)
- [A late rank that entered the call started the ten seconds afresh](late-entry-restarted-soundings.md)
- [Agree, shrink and rebuild had no deadline](late-for-an-agreement.md)
- [Inquiries left too late in a large job](late-inquiries.md)
- [A late keeper repeated the set-up](late-keeper-repeats-the-set-up.md)
- [A late protect leaves a barrier open, which meets the deadline](late_protect_meets_the_deadline_after_a_recovery.md)
- [A mistyped resume still empties a series that is opened after the protects](mistyped_resume_empties_a_series_opened_after_the_protects.md)
- [A recovery points `latest` back at the first snapshot](recovery_turns_a_symbolic_link_back.md)
- [A recovery brings back a link that the steps have removed](removed_link_comes_back_after_a_recovery.md)
- [A resilient job took 50 s to start](resilient-start-took-fifty-seconds.md)
- [A repeated `_from_group` call succeeded for some members only, long after the fault](late-member-succeeded-alone.md)
- [Links were probed too seldom in a large job](late-probes.md)
- [A recovery that was refused late lost the checkpoint from which it had started](late-refusal-drops-its-checkpoint.md)
- [A rank that woke just after its node was taken for paused](late-riser.md)
- [A warden's thread that started late aborted a rank that had no memory left](late-warden-aborts-a-rank-without-memory.md)
- [After the other machine was lost, no signal ended the launcher](launcher-ignores-sigterm-and-timeout-after-a-machine-is-lost.md)
- [`shoal run` killed a stopped rank during a suspension](launcher-killed-a-rank-during-a-suspension.md)
- [The launcher lost output, and exited with 0](launcher-loses-output.md)
- [Under a launcher of another build, a job could not outlive the crash of a node](launcher-of-another-build-lost-survivors.md)
- [Signals killed the ranks, missed them, or were missed](launcher-signals.md)
- [A launcher hung when all ranks of a job ended at once](launcher_hangs_when_all_ranks_end_at_once.md)
- [](launcher_of_another_build_loses_survivors.md)
- [Launches that ran something else than the user meant, with status 0](launches-that-mislead.md)
- [A thread that waited for one lock of `MPI_Win_lock_all` blocked the others](lazy-lock-blocks-other-threads.md)
- [A program that was built with a leak checker failed for the library's memory](leak-checkers.md)
- [A rank that was left out appended its stale buffer](left-out-rank-appends-its-stale-buffer.md)
- [In a recovery by hand, a rank that woke overwrote the result](left-out-rank-writes-unwarned-by-hand.md)
- [A left-out rank's timer, child and hook wrote on](left-out-ranks-helpers-write.md)
- [A left-out rank wrote to a file that it had opened after waking](left_out_rank_keeps_a_file_that_it_opens_late.md)
- [A rank that knew that it was left out created the result anew](left_out_rank_truncates_the_result.md)
- [The commit of a rank that was left out blamed a descriptor (a regression)](left_out_ranks_commit_blames_a_descriptor.md)
- [A request that nothing matched hid that a rank had left](leftover-requests-hid-finalize.md)
- [The simulator's oracle asked for less than the promises](lenient-oracle.md)
- [With `-lgfortran`, a halo sent freed memory](lgfortran-turns-off-the-section-check.md)
- [No receive would have been accepted by the `cxi` provider](libfabric-short-tags.md)
- [libfabric wrote a byte into a file that had taken one of its descriptors](libfabric-writes-into-the-programs-files.md)
- [A link with no way round was found only once a computing rank entered the call](link-unseen-while-its-peer-computes.md)
- [A repeated set-up lost symbolic links, and left hard ones behind](links-and-a-repeated-set-up.md)
- [A listening thread's wait failed before it could be cancelled](listener-fails-before-its-cancel.md)
- [Lists of outputs dropped names in silence](lists-of-outputs-dropped-names.md)
- [A living rank was excused in advance](living-rank-was-excused.md)
- [A library's constructor that called MPI could hang with another thread](loader-lock.md)
- [On a mount with local locks, two machines overwrote each other's synced records](local-locks.md)
- [Another user could queue files on the job's local sockets](local-sockets.md)
- [`MPI_Win_lock` failed because the last holder had unlocked and finalized](lock-fails-when-its-last-holder-finalizes.md)
- [`MPI_Win_lock_all` deadlocked with locks taken in rank order](lock_all_deadlocks_with_ordered_locks.md)
- [A cycle of locks hung if a rank had an idle thread](lock_cycle_hangs_with_threads.md)
- [A wait for a lock that had timed out kept others from it](lock_that_timed_out_keeps_others_out.md)
- [A collective write dropped the program's `lockf` lock](lockf-dropped.md)
- [Locking memory was taken for a read](locking_memory_trips_a_parked_stream.md)
- [A write of no characters was taken for a read](log_that_is_only_written_fails_as_read.md)
- [A restore undid the access of an origin that restored nothing](lone_restore_undoes_an_access.md)
- [Long reductions and broadcasts connected every pair of nodes](long-calls-connected-all-pairs.md)
- [A long line got line breaks](long-line-got-line-breaks.md)
- [A link that was broken for 40 s told every healthy rank that it was left out](long-outage.md)
- [Waits of over a second for a core had a healthy link taken for broken](long-waits-for-a-core.md)
- [A long write of a healthy job failed another job's open](long-write-bars-another-job.md)
- [The loop ended NetCDF's define mode unasked](loop-ends-netcdfs-define-mode.md)
- [The loop gave up after a minute if only TCP was out](loop-gives-up-on-a-blocked-link.md)
- [The loop hung on a rank in the program's own agreement](loop-hangs-on-an-agree.md)
- [The checkpoint was removed though the last output was lost](loop_ends_without_writing_out_its_result.md)
- [The resilient loop hung on a rank in a `_from_group` call](loop_hangs_on_a_rank_in_from_group.md)
- [job.sbatch queued a whole array again](lost-host-requeues-a-whole-array.md)
- [A revocation was lost in a long cut](lost-revocation.md)
- [Once an idle spare's node is silent, `shoal suspend-timeouts` is refused](lost_idle_spare_forbids_suspending_timeouts.md)
- [A lost rank's helper failed a Slurm job that had recovered](lost_ranks_helper_fails_a_recovered_slurm_job.md)
- [A machine that was not upgraded was called absent](machine-of-another-build-was-called-absent.md)
- [A machine that paused in start-up held the others for minutes](machine-paused-in-start-up.md)
- [Making a communicator took twenty times as long as elsewhere](making_a_communicator_is_twenty_times_slower.md)
- [Thousands of agreements at once stopped the agent, or ended the process](many-agreements.md)
- [With `mpi_f08`, a right sum of an allocatable `real(16)` ended the job](matched_sum_of_allocatable_quads_is_refused.md)
- [Two living ranks could not exchange messages after a collective had failed for a pause](messages-after-a-pause.md)
- [MINLOC and MAXLOC wrote beyond their pairs](minloc-padding.md)
- [MINLOC and MAXLOC gave the wrong index among zeroes](minloc-zeroes.md)
- [Records that another program had taken were not missed](missing-records-went-unnoticed.md)
- [A resume with a mistyped directory emptied the earlier job's output](mistyped-directory-starts-afresh.md)
- [The hook for MITgcm took a comment for a setting](mitgcm-hook-reads-comments-as-settings.md)
- [The hook for MITgcm started again from a pickup that the run had overwritten](mitgcm-hook-starts-from-an-overwritten-pickup.md)
- [The hook for MITgcm restarted from a torn global pickup](mitgcm-hook-takes-a-torn-global-pickup.md)
- [MITgcm read an older run's global pickup in place of this run's tiles](mitgcm-restarts-from-an-older-global-pickup.md)
- [`mlockall` filled a node's shared memory under a limit on the size of files](mlockall-fills-shared-memory.md)
- [A file that the model's function opened before its protects lost its records](models-own-set-up-erased-records.md)
- [`use mpi` did not compile with `-std=f95`](modules-fail-under-fortran-95.md)
- [A loss during a drain wasted the spares, and one after it left votes behind](move-wastes-spares-and-leaves-votes.md)
- [The shared pointer started again after a folder was moved](moved-folder.md)
- [A recovery overlooked a stream whose file had been renamed](moved-forcing-file.md)
- [A model that moves or swaps a protected array is wrong after a recovery](moved-protected-arrays.md)
- [A widened `MPI_REAL` overwrote the rest of an array of a derived type](mpi-real-for-real4-changes-its-meaning.md)
- [Under MPICH's ABI, a handler that threw left outputs stale, and operations ran out](mpich-handlers-and-trampolines.md)
- [Under MPICH's ABI, a Fortran library's `MPI_IN_PLACE` was summed as data](mpich-library-has-its-own-sentinels.md)
- [A program of MPICH's hung when a rank exited with 0](mpich-program-hung-after-an-exit.md)
- [No Fortran file compiled with `-march=native`](mpifort_refuses_march_native.md)
- [`MPI_Mrecv` panicked in a flood](mrecv-in-a-flood.md)
- [A partition started a muster's ten seconds afresh](muster-after-two-faults.md)
- [`MPI_Comm_create_group` succeeded though a member had made another call](muster-took-any-report.md)
- [A link that named `-lmpi_fortran` twice ended the job](naming_mpi_fortran_twice_ends_the_job.md)
- [A rank's own `mpiexec` failed under `--respawn`](nested-launch-failed-under-respawn.md)
- [The communicator made after an outage failed for that outage](new-comm-fails-for-the-outage-before-it.md)
- [A new pass forgot `shoal suspend-timeouts`](new-pass-forgets-suspended-timeouts.md)
- [The batch script failed obscurely for a program of the last release](new_batch_script_refuses_old_binary.md)
- [A node with an old copy of the directory destroyed the disk's checkpoint](newcomer-with-old-disk-destroys-checkpoint.md)
- [A new rank 0 with an empty disk let the shared one fill up](newcomer_with_an_empty_disk_fills_the_shared_one.md)
- [The news of a broken link took six hops, each behind a queue](news-took-six-hops.md)
- [A peer with no descriptor left hid the way round a link](no-files-hide-a-way-round.md)
- [Nobody owned the status, streams and signals of a Slurm step](nobody-owned-a-step.md)
- [The state of a node's first rank is still lost, if its name shows nothing (open)](node-table-still-restores-wrongly.md)
- [Containers and tight limits](odd-surroundings.md)
- [A failed pass's buffered send ended a job that had recovered](old-bsend-error-ends-recovered-job.md)
- [A disk that came back old lost its only checkpoint](old-disk-loses-its-only-checkpoint.md)
- [In an old object, `MPI_Type_size(MPI_REAL)` gave 8 under `-fdefault-real-16`](old-objects-real-16.md)
- [`MPI_Sizeof` ended the job in an object file of the last release](old-objects-sizeof-ends-the-job.md)
- [An object of the last release with `-fdefault-real-8` ended in `MPI_Type_vector`](old_object_cannot_make_a_datatype.md)
- [One probe ended a job during another rank's pause](one-idle-probe-ends-a-job-for-a-pause.md)
- [A node with one link left was left out](one-link-left.md)
- [One open gave its ranks different files](one-open-two-files.md)
- [A program for Open MPI ran as jobs of one](open-mpi-program-runs-as-jobs-of-one.md)
- [A user's operation hung behind a file call](operation-behind-a-file-call.md)
- [A blocking reduction ran its operation on another thread](operation-on-another-thread.md)
- [The simulator's oracle counts a revocation that was never made](oracle-counts-an-unmade-revocation.md)
- [The simulator's oracle misses a relay that comes late](oracle-misses-a-late-relay.md)
- [An ordered write and another thread's shared write got the same bytes](ordered-beside-shared.md)
- [A request whose peers have all finalized can wait for `SHOAL_DEADLINE`](orphan_waits_for_the_deadline.md)
- [Other launchers missed a crash](other-launchers-missed-a-crash.md)
- [Survivors could not go on under Slurm and Hydra](other-launchers.md)
- [A receiver with no file left hung the job](out-of-files.md)
- [Saving output damaged files, and missed some](output-saved-while-in-use.md)
- [A collective overwrote its own input, and succeeded](overlapping-buffers.md)
- [Rebuilds waited over 30 s for each other's spares](overtaken-reservation.md)
- [A rank that died of its own failed filter gave status 0](own_filters_death_has_status_0.md)
- [A model's own timer left its finished run unfinished](own-timer-left-a-run-unfinished.md)
- [A local array that `pack` had allocated could end the job, by what had lain on the stack](packed_array_is_refused_by_chance.md)
- [Rewinding a Fortran unit hid that it had been read where it was parked](parked_unit_that_is_rewound_at_its_end.md)
- [A partition puts off the error for a link that broke before it](partition-hides-a-broken-link.md)
- [A set-up's files are forgotten if a rank and its partner are lost before any checkpoint](partners-lost-before-a-checkpoint.md)
- [A recovery read the next run's settings](pass-reads-other-settings.md)
- [A pause of two seconds beside a deep queue was taken for a broken link](pause-behind-a-queue.md)
- [A pause put off the error for a node that loses large packets](pause-puts-off-the-error-for-a-bad-port.md)
- [A paused aggregator wrote old data over what the others had saved since](paused-aggregator-writes-old-data.md)
- [Open: in a recovery by hand, the child of a paused rank writes on](paused-rank-by-hand-does-not-stop-its-child.md)
- [A wait for a lock overlooked a paused second reader](paused-second-reader.md)
- [A rank that computed beside a pending write was taken to be deadlocked](pending-file-write-is-called-a-deadlock.md)
- [A pending receive hid that a rank had finalized](pending-receive-hid-finalize.md)
- [A file with `x = 1; 10 end if` did not compile](plug_in_refuses_a_label_after_a_semicolon.md)
- [A file with an MPI buffer did not compile with `-fcompare-debug`](plug_in_refuses_compare_debug.md)
- [Under PMIx, a second program read the first one's records](pmix-kept-an-earlier-programs-keys.md)
- [A failed collective write moved only some ranks' pointers](pointer-after-a-failed-write.md)
- [A pointer to an inherited component gave a wrong sum](pointer-to-an-inherited-part-sends-wrong-data.md)
- [A pointer to an array that `pack` had allocated moves the wrong elements](pointer_to_a_packed_array_moves_wrong_elements.md)
- [Threads that polled starved a blocking call](pollers-starve-a-blocking-call.md)
- [A rank that polled a window never heard of a silent member](polling_a_window_never_hears_of_a_silent_rank.md)
- [A loop that polled its own flag under a lock hung if it also put](polling_loop_that_also_puts_hangs_on_a_paused_rank.md)
- [A model that polls a piped standard input fails after a recovery](polling_standard_input_fails_after_a_recovery.md)
- [A loop that polled for a lost node hung if what it fetched kept changing](polling_that_fetches_news_hangs.md)
- [`--map-by ppr:N:node --bind-to core` bound nothing](ppr-node-left-ranks-unbound.md)
- [A fault inside a `print` hung the loop](print-of-a-global-sum-hangs-the-loop.md)
- [Printing a write's error let lost output end in status 0](printed-file-error.md)
- [Private memory passed its budget](private-memory.md)
- [`MPI_Get_count` gave twice the count under `-fdefault-real-8`](probe-counts-wide-reals-twice.md)
- [Threads that probed one source shared a deadline](probes-shared-a-deadline.md)
- [With flang, checkpoints saved a freed copy of a section](protect-takes-another-compilers-copy.md)
- [A put of structs inside a node took ten times their size](put-of-structs-takes-memory.md)
- [Under `-fdefault-real-8`, every put of `MPI_REAL` ended the job](put-of-widened-reals-ends-the-job.md)
- [Three right models could not run](python-and-depend-on-refuse-right-models.md)
- [In Python, commits saved an array that the model had dropped](python-commit-saves-an-array-that-the-model-has-dropped.md)
- [A Python model that used `COMM_SELF` could not recover](python-loop-fails-after-using-comm-self.md)
- [In Python, a restore scrambled a transposed array](python-restore-scrambles-transposed-array.md)
- [mpi4py's `sendrecv` crashed a survivor](python-sendrecv.md)
- [mpi4py's lower-case `allreduce` hung the survivors of a crash](python_allreduce_hangs_after_a_crash.md)
- [`Revoke` missed mpi4py's lower-case reductions on an intercommunicator](python_allreduce_on_an_intercomm_misses_revoke.md)
- [Python's `commit` missed a dropped array that had been protected while empty](python_commit_misses_a_series_that_began_empty.md)
- [Python's commit overlooked a dropped array that came from `bcast`](python_commit_overlooks_a_dropped_broadcast_array.md)
- [Python's `commit` called an empty array dropped](python_commit_refuses_an_empty_array.md)
- [Python's `commit` called an empty array dropped if its name was a variable (a regression)](python_commit_refuses_an_empty_array_named_at_run_time.md)
- [A fault jumped over Python's interpreter](python_loop_jumps_out_of_the_interpreter.md)
- [Python's `wait` ended the job on a full disk](python_wait_ends_the_job_on_a_full_disk.md)
- [A queue of agrees missed the 30 s](queued-agrees-were-late.md)
- [Each queued write put the error off by 4.5 s](queued-writes.md)
- [The test of quick gets failed on a busy machine](quick-gets-test-on-a-busy-machine.md)
- [A quick vote hung, or gave a paused rank another result](quick-votes.md)
- [A thread that reused a closed number got `MPI_File_write_at`'s data in its own file](racing-thread-gets-shoals-write.md)
- [A node with few good links took itself for cut off](rack-behind-a-bad-uplink-cuts-itself-off.md)
- [A rank that had its final error hung on a child that its warden had stopped](rank-hangs-on-its-stopped-child.md)
- [A rank that had missed an agree's result went on voting for 8 s](rank_that_missed_a_freed_agree_votes_on.md)
- [Probes and inquiries had fixed rates, so a process with many waits had its errors late](rates-that-did-not-grow.md)
- [`file_perm=0444` failed the open](read-only-file-perm.md)
- [`read (unit, pos=1)` met a false end after a recovery](read_at_pos_1_meets_the_end_after_a_recovery.md)
- [A model that keeps its own records is refused](reader_that_keeps_its_place_is_refused.md)
- [`real(4)` as `MPI_REAL` ended a model built with `-fdefault-real-8`](real-4-as-widened-mpi-real-is-refused.md)
- [A section of reals was refused as one of strings](real-section-is-taken-for-strings.md)
- [A delivered send failed, since its receiver's farewell overtook its receipt](receipt-is-overtaken.md)
- [A receive refused a message that fitted its section, if that ended inside an element](receive_that_fits_its_section_is_truncated.md)
- [Three receives that missed a message that had been sent](receives-that-missed-their-messages.md)
- [A descriptor that got its file back lost its lock, and its copy's place](reconnected-descriptor-loses-its-lock-and-its-twin.md)
- [A recovered Fortran model read the wrong forcing](recovered-model-reads-the-wrong-forcing.md)
- [The new launcher failed a recovered job of the last release](recovered_job_of_the_last_release_gets_137.md)
- [A program that recovered by a revocation and a `_from_group` call failed in `MPI_Finalize`](recovery-by-from-group-failed-finalize.md)
- [A recovery emptied a parallel NetCDF history that the set-up had made](recovery-empties-a-parallel-netcdf-history.md)
- [A recovery found the pipe of its settings empty](recovery-finds-a-pipe-empty.md)
- [A recovery hid a failed write of a checkpoint](recovery-hides-a-failed-checkpoint-write.md)
- [A recovery did not close unit 6](recovery-leaves-unit-6-open.md)
- [Recovery went round for ever on a broken link, or failed with status 0](recovery-loops.md)
- [A recovery moved the descriptor of a classic NetCDF file](recovery-moves-netcdfs-descriptor.md)
- [A recovery replaced the first snapshot by a later one](recovery-overwrites-a-snapshot-through-its-hard-link.md)
- [A recovery rewound a stream under its reader](recovery-rewinds-a-stream.md)
- [A recovery rewound the pointers of an MPI file](recovery-rewinds-an-mpi-files-pointers.md)
- [A recovery dropped what Fortran had read ahead of a pipe](recovery_drops_fortrans_buffered_input.md)
- [A recovery moved the writes of a stream by a gigabyte](recovery_parks_a_stream_that_grew_its_own_file.md)
- [A nonblocking collective write that was refused blocked](refused-iwrite-all-blocks.md)
- [A relative seek undid another thread's write](relative-seek.md)
- [A relay with few files failed a link with a way round](relay-with-few-files.md)
- [Three ordinary habits met the store badly](renamed-series-is-published-with-a-hole.md)
- [Notices that pushed each other out of a full view were announced again and again](renewed-notices.md)
- [With few files, a shrink kept a node that was cut off](repairs-take-the-checks-file.md)
- [A set-up that insisted on its `mkdir` could not recover](repeated-mkdir-fails.md)
- [Ranks that went back from a shrink to an agree cleared one that had missed it](repeated_agree_leaves_its_share_in_the_witness.md)
- [After an outage, a vote got another's result or put healthy ranks out](repeats-after-an-outage.md)
- [The library wrote into a file that had taken the number of one of its descriptors](replaced-descriptors.md)
- [A replaced rank took its failed write along](replaced-rank-takes-its-write-error-along.md)
- [The report blamed innocent ranks](report-blames-innocent-ranks.md)
- [The report missed a rank that had finalized early](report-misses-an-early-finalizer.md)
- ["NATIVE" was refused](representation-in-capitals.md)
- [Requests from before the loop defeated every recovery](request-from-before-loop-defeats-recovery.md)
- [`MPI_Parrived` and `MPI_Comm_iflush_buffer` ignored their communicator's handler](requests-ignore-their-handler.md)
- [After a requeue, the hook restarted the model from another experiment's files](requeued-job-restarts-from-another-experiment.md)
- [A job that was queued again resumed another job's checkpoint](requeued-job-resumes-another-jobs-checkpoint.md)
- [After a requeue, the tools saw a node of the job's earlier life](requeued_job_has_a_phantom_node.md)
- [A job that is queued again runs beside nodes that joined by another script](requeued_job_runs_beside_spares_of_another_script.md)
- [A job that was queued again ran beside the nodes that had joined it](requeued_job_runs_twice_beside_its_spares.md)
- [A respawn hid a death in MPI_Finalize](respawn-excused-a-death.md)
- [With as many ports as the manual asked for, no process could be respawned](respawn-found-no-port.md)
- [`--respawn` ignored a Fortran runtime error](respawn-ignored-an-exit.md)
- [A process that was respawned after an upgrade ran another model](respawn-mixed-two-libraries.md)
- [No process could be respawned once the job's folder was renamed](respawn-refused-in-a-renamed-folder.md)
- [A respawned process gives up for good if the join directory's disk is full for a moment](respawn_gives_up_on_a_full_disk.md)
- [After a handled warning, `--respawn` replaced the ranks that SIGTERM ended](respawn_ignores_a_second_kind_of_request_to_end.md)
- [Respawning kept a terminated job running](respawn_keeps_a_terminated_job_running.md)
- [`--respawn` killed the healthy wrapper of a paused rank](respawn_kills_the_wrapper_of_a_paused_rank.md)
- [`--respawn` never replaced a rank that stayed stopped](respawn_leaves_a_stopped_rank_unreplaced.md)
- [`--respawn` does not replace a rank that crashes behind `| tee`](respawn_misses_a_crash_behind_a_pipeline.md)
- [A respawn renamed the file that a living rank was writing](respawn_renames_a_log_in_use.md)
- [A respawned rank ran an edited Python script](respawn_runs_an_edited_python_script.md)
- [A respawn emptied the log of the rank that it replaced](respawn_truncates_the_log_of_the_rank_it_replaces.md)
- [`--respawn` never replaces a rank whose inner wrapper is stopped with it](respawn_waits_for_a_stopped_inner_wrapper.md)
- [A process that was respawned during an outage gave up](respawned-process-gave-up-in-an-outage.md)
- [After a respawn, a host that could exchange no data was never left out](respawned-process-hides-that-its-host-is-cut-off.md)
- [A failed respawn or a handled signal cost the job](respawning-was-brittle.md)
- [Respawns used up the launcher's open files](respawns-used-up-files.md)
- [Respawned processes waited for a job whose ranks had all died](respawns-waited-for-a-dead-job.md)
- [A restore forgot an array's order and type](restore-forgets-the-layout.md)
- [A restore overwrote quicker ranks' accumulates](restore-overwrites-one-sided-update.md)
- [A restore races with a neighbour's loads from a shared window](restore-races-with-loads-from-a-shared-window.md)
- [A job with other arguments resumed a checkpoint](resume-accepts-other-arguments.md)
- [A program with one more array resumed a checkpoint that lacked it](resume-accepts-other-arrays.md)
- [An array was resumed as another type](resume-reads-an-array-as-another-type.md)
- [A job that resumed read its forcing from the start again](resume-reads-its-input-again.md)
- [A job resumed from a checkpoint that a recovery had abandoned](resume-takes-abandoned-checkpoint.md)
- [A resume through a symbolic link erased the archive](resume-through-a-link-erases-the-archive.md)
- [A job resumed a checkpoint in which one of its arrays had no elements](resume_accepts_an_array_that_was_empty.md)
- [SIGTERM and then SIGKILL lost the checkpoint](resume_deletes_a_killed_launchers_checkpoint.md)
- [A backup that was put beside a later run was deleted](resume_deletes_a_restored_backup.md)
- [A resumed job deleted the operator's copy of its checkpoint](resume_deletes_the_operators_copy.md)
- [A resume refuses a Python script that skips to its place in standard input](resume_refuses_a_script_that_skips_to_its_place.md)
- [A job that was asked to resume started afresh over an earlier one's work](resumed-job-starts-afresh-over-earlier-work.md)
- [A resumed Python script took old lines of standard input for new ones](resumed-script-reads-its-input-again.md)
- [A job that resumed could not open or change its history](resumed-set-up-cannot-use-its-history.md)
- [After a recovery, a `_from_group` call matched one that had failed](retried_from_group_matches_the_failed_call.md)
- [A call made at once after a rejected one matched the others' first](retry-matched-the-rejected-call.md)
- [Under Slurm, a wrapper that started its lost rank again kept a finished job running](retrying_wrapper_hangs_a_finished_slurm_job.md)
- [A wrapper that kept starting its program again held up the job](retrying_wrapper_holds_up_its_job.md)
- [Launches with different arguments joined as one job](reused-job-name-mixed-two-commands.md)
- [Revoking a communicator also revoked a C library's duplicate](revoke_reaches_a_librarys_own_duplicate.md)
- [A revocation did not cross a cut that went one way](revoked-by-a-deaf-node.md)
- [Revoking an intercommunicator of mpi4py panicked healthy ranks](revoking_an_intercomm_of_mpi4py_panics.md)
- [`MPI_Rget` succeeded without its data](rget-without-its-data.md)
- [A right sum of `real(16)` was refused for a `real(10)` that MPI never saw](right_sum_of_quads_is_refused_for_another_files_real_10.md)
- [A stalled muster had all answer all, and still missed a rejection](roll-call-of-a-muster.md)
- [`MPI_Init` panicked on two nodes that others may join](round-with-one-peer.md)
- [A running job recovered from another job's checkpoint](running-job-loads-another-jobs-checkpoint.md)
- [In Rust, a fault on one thread of a pass left the others waiting](rust-loop-hangs-with-two-threads.md)
- [In Rust, a pass that had met a fault could finish the loop](rust-pass-that-met-a-fault-succeeds.md)
- [In Rust a second resilient loop was not refused](rust_second_loop_is_not_refused.md)
- [In Rust, the world was revoked after a loop that had recovered](rust_world_is_dead_after_the_loop.md)
- [Jobs with one command were mixed after a launch that joined nothing](same-command-jobs-were-mixed.md)
- [Without socket filters, any user could write to a job's local sockets](sandbox-left-sockets-open.md)
- [A sandbox entered after `MPI_Init` broke the job](sandbox.md)
- [A scalar that a function points to crashed, or sent other data](scalar-from-a-pointer-function-crashes.md)
- [A scratch file outlived its failed pass](scratch-file-outlives-its-failed-pass.md)
- [A pending collective's buffer was sent after the program had freed it](sealed-collectives.md)
- [A pending send's buffer was sent after the program had freed it](seals.md)
- [Failing or cancelling very many sends took minutes](search-for-a-send.md)
- [A search missed the last link of a node](search-misses-a-last-link.md)
- [A search missed the few nodes between two racks](search-misses-the-way-round-two-racks.md)
- [A second job deleted a running job's checkpoint while its rank 0 was dead](second-job-deletes-while-rank-0-is-dead.md)
- [A job stopped through its second handler counts as finished](second_handler_hides_a_stop_signal.md)
- [Under Hydra with `-disable-auto-cleanup`, a task's second MPI program hung](second_program_hangs_under_tolerant_hydra.md)
- [Under `--respawn`, a script's second MPI program is refused](second_program_is_refused_under_respawn.md)
- [After gfortran 12, a section of an array that `pack` had allocated was sent as its first element](section_of_a_packed_array_moves_one_element.md)
- [A restore undid the broadcast of a seed](seed-from-the-clock.md)
- [A sender that had forgotten a communicator finalized, though its message was lost](sender-forgets-a-lost-message.md)
- [A send-and-receive kept its error until its send was taken](sendrecv-kept-its-error.md)
- [A failed `MPI_Sendrecv` hid that it had taken a message](sendrecv-swallows-a-message.md)
- [A resilient model's serial mode takes its rank (open)](serial-mode-of-a-resilient-model-takes-its-rank.md)
- [The launcher crashed where its session had no number](session-zero.md)
- [A later set-up got a line that the steps had already used](set-up-gets-the-steps-input.md)
- [A repeated set-up's calls were feigned, or went to private drafts](set-ups-calls-were-feigned.md)
- [A set-up's commands erased committed records](set-ups-commands-erased-records.md)
- [A repeated set-up's `rm` and `mv` destroyed files that were on no list](set-ups-rm-deletes-compressed-snapshots.md)
- [Settings on standard input bar a resume from checkpoint 1](settings-on-standard-input-bar-a-resume.md)
- [A recovery still reads the next run's settings, in four ways](settings-that-the-check-misses.md)
- [Another user could share a port of the job's](shared-ports.md)
- [Long messages crashed ranks on a node of over 65](shared-ring-look-panics.md)
- [A shared window trusted a left-out rank, and starved a writer](shared-windows.md)
- [`Communicator::ship` dropped a block if a rank was listed twice](ship-drops-a-block.md)
- [A short cut set off a storm of repairs, which ended the job](short-cut-sets-off-a-storm-of-repairs.md)
- [Numbers that are cut short, or wrap](short-numbers.md)
- [After a short outage, a node that came back late was left out](short-outage-evicts-a-late-node.md)
- [A partition that was never sent had arrived](short-partitioned-message.md)
- [A queued shrink met the repeat of the agree before it](shrink-met-a-repeated-agree.md)
- [A signal to every process reached each rank twice](signal-arrived-twice.md)
- [A signal cut off a filter of ksh93 unnoticed](signal-cut-off-a-filter-on-a-socket.md)
- [A signal cut off a filter, and the status was 0](signal-cut-off-a-filter.md)
- [A signal to a batch job killed its watchers](signal-killed-the-watchers.md)
- [The handler of SIGPIPE was visible after `MPI_Finalize`](sigpipe_handler_is_not_hidden.md)
- [SIGTERM ended idle spares though the program handled it](sigterm-killed-idle-spares.md)
- [SIGTERM to all launchers left the job waiting for spares](sigterm-to-all-launchers-leaves-a-job-waiting.md)
- [SIGTERM did not end a node that was cut off](sigterm-waits-for-a-quorum.md)
- [SIGTERM did not end the loop's wait for spares](sigterm_does_not_end_the_wait_for_spares.md)
- [SIGTERM does not end the wait for spares if the missing node fell silent](sigterm_leaves_the_wait_for_a_silent_nodes_spare.md)
- [In atomic mode, the size showed part of a write](size-in-atomic-mode.md)
- [A size limit was found late on a link that other nodes filled](size-limit-beside-full-link.md)
- [`MPI_Sizeof` gave a piece of the data as the size](sizeof-without-interface-gives-garbage.md)
- [A transpose keeps copies of the slabs that arrive out of turn](slabs-out-of-turn.md)
- [A caller went to sleep with no timer running](sleeper-without-timers.md)
- [A stalled checkpoint disk hid a crash](slow-checkpoint-disk-hides-a-crash.md)
- [A link is reported while a third slow detour could carry its data](slow-detours-in-a-row.md)
- [A link that was slow for a while cost RDMA for good](slow-link-costs-rdma-for-good.md)
- [On libfabric, a slow link was taken for broken](slow-link-is-taken-for-broken-on-libfabric.md)
- [Slow, full and crowded links were taken for broken, and damage was reported late](slow-links-were-taken-for-broken.md)
- [A lossy link was called broken on a crowded machine](slow-lossy-and-crowded.md)
- [Soundings reached few links in time, and missed jumbo frames](slow-soundings.md)
- [The receipt for output tore lines, and a slow reader kept a checkpoint](slow_reader_leaves_a_finished_jobs_checkpoint.md)
- [A signal was lost while Slurm's controller was away](slurm-controller-lost-a-signal.md)
- [Slurm cut a task's record in two](slurm-cut-a-record.md)
- [Under `mpiexec` in Slurm, ranks waited in start-up for a task that had died](slurm-ranks-waited-for-a-dead-task.md)
- [Under Slurm, a slow reader lost output](slurm-slow-reader-lost-output.md)
- [Under Slurm, mpiexec started too few ranks, or too many on a node](slurm-step-had-the-wrong-shape.md)
- [Under Slurm, a job that was over waited for a stopped rank](slurm-step-waited-for-a-stopped-rank.md)
- [After Slurm had suspended a job, mpiexec stopped itself for good](slurm-suspension-stopped-mpiexec.md)
- [Under Slurm, a job that reached its timeout had status 0](slurm-timeout-had-status-0.md)
- [Under Slurm's default tracker, no signal reached the ranks](slurms-default-tracker-keeps-signals-from-the-ranks.md)
- [A crash on a small signal stack saved no output](small-signal-stack.md)
- [Small steps put off a detour for 80 s, on a link that is not full](small_steps_put_off_a_detour_for_80s.md)
- [Under PMIx, a node of one process could not join](sole-task-could-not-join.md)
- [Soundings filled a slow link, and it was called broken](soundings-filled-slow-links.md)
- [In a recovery by hand, a spare computed with its own variables](spare-by-hand-has-other-variables.md)
- [A former spare kept a newer array when the job went back to the disk](spare-keeps-newer-array.md)
- [A spare took the rank of another folder](spare-of-another-folder.md)
- [A spare moved the last run's output aside again](spare-repeated-a-renaming.md)
- [A rank that came to lead a node got no array, and the answer was wrong](spare-that-leads-a-node-gets-no-array.md)
- [A spare that reads its missing input through a filter, before `MPI_Init`, is not noticed](spare_behind_a_filter_reads_no_input_unnoticed.md)
- [The spare for rank 0 read an empty input](spare_for_rank_0_reads_empty_input.md)
- [A spare was refused for an input that nobody had](spare_is_refused_for_input_that_nobody_had.md)
- [A rebuild's waits for nodes of spares added up](spares-asked-in-turn.md)
- [After an outage the spares got no time to be heard](spares-get-no-time-after-an-outage.md)
- [Spares alone ignored the disk's checkpoint](spares-ignore-the-disks-checkpoint.md)
- [Spares that left at the same instant crowded each other out](spares-left-together.md)
- [Spares never joined if the last member died just after its rebuild](spares-lost-with-the-last-member.md)
- [Idle spares replace ranks that obey SIGTERM, so the job runs on](spares_keep_a_terminated_job_running.md)
- [A provider that spun inside a call hung the job](spinning_provider_hangs_the_job.md)
- [An answer that came late was taken for a new one](stale-answers.md)
- [A stale detour undid the return to the direct path](stale-detour-undoes-a-return.md)
- [A freed handle came back after 511 objects, and an error's code after 127 errors](stale-handles.md)
- [An outer step's `PMI_FD` failed an inner `srun --mpi=pmix`](stale-pmi-fd.md)
- [A stale run won over a later one, or barred it](stale-run-wins.md)
- [A link's stall and a rank's pause were added up](stall-and-pause-are-added-up.md)
- [Stalled communicators put off the error of another](stalled-communicators.md)
- [On a full disk, a stalled deletion removed the survivors' file](stalled-deletion.md)
- [A survivor read on in its standard input](standard_input_is_not_parked_by_a_recovery.md)
- [With libfabric, `MPI_Init` could free the environment under another thread](start-up-frees-the-environment.md)
- [Rank 0 kept buffers from measuring the links](start-up-keeps-its-buffers.md)
- [A step on crowded machines sent its halos twice, and ten times the packets for its allreduce](crowded-steps-sent-needless-packets.md)
- [Start-up measured only the nodes next to rank 0](start_up_measures_only_the_nearest_nodes.md)
- [`MPI_Init` crashed a thread that had 32 KiB of stack](start-up-overflows-a-small-stack.md)
- [A job that shares its core with others can be starved](starved-transposes.md)
- [A profiler in a static library did not see Fortran's calls](static-profiler-misses-fortran-calls.md)
- [An abort lost the output of static runtimes and of wide C++ streams](static-runtimes-lost-output.md)
- [`shoal status` blamed idle spares](status-blames-spares.md)
- [`shoal status` called a working node "stopped, dead or cut off"](status-called-a-node-behind-a-detour-silent.md)
- [After an upgrade, `shoal status` denied that a running job existed](status-denied-a-job-of-another-build.md)
- [`shoal status` judged lost packets too soon](status-judged-losses-too-soon.md)
- [`shoal status` misjudged a deadlock of wildcard receives](status-misjudged-a-wildcard-deadlock.md)
- [A live `shoal status` took a stalled job past its budget of packets](status-over-budget.md)
- [The test of the rule for the status had never run whole](status-rule-had-never-run.md)
- [`shoal status` reported a deadlock in a healthy job](status-showed-a-deadlock-that-was-none.md)
- [`shoal status` was slow on a crowded machine, and left out a stopped rank](status-slow-or-incomplete.md)
- [`shoal status` calls a running job STOPPED, for a rank that was replaced](status_blames_a_rank_that_was_replaced.md)
- [`shoal status PID` denied the job of `mpiexec` under Slurm](status_denies_mpiexec_in_slurm.md)
- [`shoal status` gave pid 0 for a newcomer](status_gives_pid_0_for_a_respawned_rank.md)
- [After a respawn on a host, `shoal status` no longer sees that its link is slow](status_misses_a_slow_link_after_a_respawn.md)
- [`shoal status` panicked without a newcomer's file](status_panics_without_the_join_directory.md)
- [Lists of finalizing or paused ranks made healthy nodes silent](statuses-displaced-heartbeats.md)
- [The launcher killed a job for a short pause](stopped-ranks-killed.md)
- [Stopping a tool that never calls MPI killed its wrapper](stopped_tool_kills_its_wrapper.md)
- [On a mount that maps owners, a repeated set-up emptied the series](store-is-a-strangers-on-a-squashed-mount.md)
- [A store beside a long put failed the window](store_beside_a_long_put_fails_the_window.md)
- [A loop that stored in its own part under a lock was taken for one that polls](storing_in_own_window_is_taken_for_polling.md)
- [A link is taken for broken in a storm of resets](storms-of-resets.md)
- [The call after one without a communicator stood in for it](stray-collectives.md)
- [After a recovery a stream stood at its file's end, and too early](stream-went-to-its-files-end.md)
- [A test of strided buffers failed now and then](strided-test-measured-the-scheduler.md)
- [A strided get over two attachments swelled its target](strided_get_over_two_attachments_swells_the_target.md)
- [A stripped library's array ended the job when it started with 1.0](stripped-librarys-zeroes-end-the-job.md)
- [gfortran's `a(::10)` was sent as if it were contiguous](stub-overwrites-real-strides.md)
- [The mend of `a(::10)` refused an array that `pack` had allocated](stub-refuses-a-packed-array.md)
- [A link that failed only data, and then a partition or a pause, took up to 15 s](stuck-data-was-not-listed.md)
- [A script's jobs were mixed after a crash](successive-jobs-were-mixed.md)
- [A large job that was suspended for a few seconds blamed the nodes that resumed last](suspended-job-resumed-unevenly.md)
- [`shoal suspend-timeouts` suspended no deadline](suspension-left-deadlines-in-force.md)
- [`shoal suspend-timeouts` did not reach nodes that had joined](suspension-missed-nodes-that-joined.md)
- [A suspension used up the disk's time](suspension-uses-up-the-disks-time.md)
- [Suspicions about agreements](suspicions-eviction.md)
- [Suspicions about `Region`, Fortran's callbacks and other wrong answers](suspicions-exits.md)
- [Suspicions about files and Fortran](suspicions-files.md)
- [Suspicions about a rank's side of failures](suspicions-forgotten.md)
- [Suspicions about handles, codes and culprits](suspicions-groups.md)
- [Suspicions about the launcher](suspicions-launcher.md)
- [Suspicions about point to point](suspicions-messages.md)
- [Suspicions about what ranks compare](suspicions-mismatches.md)
- [Suspicions about strangers](suspicions-strangers.md)
- [Soundings and probes swamp a very slow node](swamped-node.md)
- [Sync and close succeeded without syncing](sync-without-a-sync.md)
- [Partitioned messages whose tags differed by a multiple of 2^29 failed](tags-that-collided.md)
- [Nodes that were paused in turn took each other for paused](taking-turns.md)
- [A model that stopped on SIGTERM lost its checkpoint](terminated-job-removes-its-checkpoint.md)
- [A job that SIGTERM ended got the status of a crash that it had recovered from](terminated_job_has_status_of_a_recovered_crash.md)
- [A test could take a stranger for a rank that had survived](test-took-a-stranger-for-a-rank.md)
- [A program's thread-local arrays overflowed the stacks of the library's threads](thread-local-arrays.md)
- [Global Arrays did not compile with CMake](three-cmake-flags-break-global-arrays.md)
- [The tidal model ended if a rank paused in its output](tidal-dies-after-a-pause-in-its-output.md)
- [The tidal example removed its only checkpoint before its result was out](tidal-last-checkpoint.md)
- [`--timeout` did not cover the rendezvous](timeout-missed-the-rendezvous.md)
- [`system("./mpi_tool")` hung under Slurm](tool-of-a-rank-hung-under-slurm.md)
- [After a replacement, two messages named the wrong thing](tools-misnamed-former-spares.md)
- [Tools and options that failed late, or without a word](tools-that-spoke-too-late.md)
- [`MPI_REPLACE` tore a derived type of `MPI_WCHAR`](torn-wide-characters.md)
- [`transpose(cells%salt)` sent the other components](transpose-of-a-component-sends-other-components.md)
- [A transpose could starve for ever beside steps](transpose-starves-beside-steps.md)
- [A run that was resumed twice left its first checkpoint](twice-resumed-run.md)
- [A forecast that was resumed twice could not resume again](twice_resumed_checkpoint_is_refused.md)
- [Two builds raced to make their folder](two-cargos-raced-for-their-folder.md)
- [Two failed writes put the pointer back by only one](two-failed-writes.md)
- [Jobs that wrote their own parts of one file ended each other](two-jobs-writing-one-file-end-each-other.md)
- [A user's operation on addresses that lie far apart ended the process](type-too-wide-to-lay-out.md)
- [Nobody confirmed a crash while the rest of its node was stopped](unconfirmed-crash.md)
- [An undo log was public, and was applied to any file of its name](undo-log-belonged-to-nobody.md)
- [Processes with different settings or builds worked together](unequal-settings.md)
- [Output was lost when SIGTERM overtook an abort, or a writer had no core](unhalted-aborter.md)
- [A recovery left a unit on `/dev/null` open](unit_on_dev_null_outlives_its_pass.md)
- [A unit that a pass had read to its end was not watched after a recovery](unit_that_was_read_to_its_end_is_not_watched.md)
- [The loop hung on a partitioned send that was not ready](unready-partition.md)
- [A nonblocking call on `cells%depth` ends the job if another buffer costs its file the C descriptors](unrelated_buffer_costs_a_file_its_c_descriptors.md)
- [A job that could not save its last checkpoint had status 0](unsaved-last-checkpoint-has-status-0.md)
- [A join directory that the machines do not share shows only at the first crash](unshared_join_directory_is_found_at_the_first_crash.md)
- [A spare that missed its welcome held up rebuilds and `MPI_Finalize`](unwelcomed-spares.md)
- [A thread that was unwound inside a call hung its job](unwound-threads.md)
- [A `--report` that could not be written was found only at the end](unwritable-report-was-found-last.md)
- [A job whose spares could replace nobody started without a word](useless_spares_are_found_at_the_first_crash.md)
- [A program that used only a library's module did not link](user_of_a_fortran_library_does_not_link.md)
- [A user's copy that was named for a date was removed with its run](users-copy-is-taken-for-a-checkpoint.md)
- [Vacancies took most of the trace](vacancies_take_most_of_the_trace.md)
- [Valid programs with `associate` did not compile](valid-associate-does-not-compile.md)
- [Three valid buffers ended the job](valid-fortran-buffers-end-the-job.md)
- [The plug-in refused valid scalar subscripts, and substrings of constants](valid_subscripts_do_not_compile.md)
- [Under `-fdefault-real-8`, `real(4)` output through a view of `MPI_REAL` was scrambled](view_of_widened_reals_misplaces_single_output.md)
- [A wait succeeded for a commit that had skipped the disk](wait-confirms-commit-that-skipped-disk.md)
- [Ranks that waited for a revocation got a deadlock error](wait-for-a-revocation-is-called-a-deadlock.md)
- [A wait or test for all kept the error of a lost peer](wait-for-all-kept-an-error.md)
- [`MPI_Waitany` outlasted a deserter](waitany-outlasts-a-deserter.md)
- [`MPI_Waitany` outlasts a peer that has finalized](waitany-outlasts-a-finalized-peer.md)
- [A message that waited for a free connection neither left nor failed](waiting-for-room.md)
- [The wait for the chair kept starting afresh](waiting-for-the-chair.md)
- [A rebuild's waits for nodes of spares added up](waits-for-spares.md)
- [A node that woke on a slow link withdrew its heartbeats](waking-node-withdraws-its-heartbeats.md)
- [What no launcher tells](what-launchers-do-not-tell.md)
- [A widened `MPI_REAL` was refused for one count only](wide-real-is-refused-for-a-count-of-two.md)
- [A wildcard receive hung on the second lost rank](wildcard-and-a-second-loss.md)
- [The oracle expected a receive from any rank to know its sender](wildcard-before-its-message.md)
- [A receive from any rank hung on a member that never got the group](wildcard-missed-a-miscarriage.md)
- [`MPI_Win_free` succeeded though a member had died](win-free-hides-a-failure.md)
- [`MPI_Win_test` can say no just after a barrier](win-test-after-a-barrier.md)
- [`MPI_Win_complete` failed a target that had ended its epoch and was exiting](win_complete_fails_a_target_that_exits.md)
- [After one recovery, `MPI_Win_free` hid every later failure](win_free_hides_a_second_crash.md)
- [A window failed for an outage that was over](window-fails-for-an-outage-that-is-over.md)
- [The commit asked for a barrier that was there](window_check_overlooks_the_barrier.md)
- [Accesses fail while an exit handler is yet to free their window](window_freed_at_exit_fails_accesses.md)
- [`MPI_Finalize` sent the program a SIGCHLD](witness-caused-a-sigchld.md)
- [A witness kept a program's own filter open](witness-held-a-filter-open.md)
- [A pipeline of ksh93 hid a crash](witness-missed-a-ksh-pipeline.md)
- [A machine that woke after its job had failed ran on for ten minutes](woken-machine-outlasted-its-job.md)
- [A left-out rank that woke got 31 more flushes](woken-rank-draws-tickets.md)
- [A rank that was left out woke without doubting it](woken-without-doubt.md)
- [A machine that woke after its job had finished ran on for ten minutes](woken_machine_outlasts_a_finished_job.md)
- [A rank 0 that woke after it was left out withdrew the confirmed checkpoint](woken_rank_0_withdraws_the_confirmed_checkpoint.md)
- [A rank that was left out got stale data from `MPI_Rget`](woken_rank_rgets_stale_data.md)
- [A rank that was left out changed a shared window when it woke](woken_rank_spoils_shared_memory.md)
- [A loop that worked inside its own epoch was still taken for polling](work_inside_own_epoch_is_still_taken_for_polling.md)
- [A wrapped program's `_exit(0)` counted as status 1](wrapped-exit-0-failed.md)
- [A wrapper hid a crash after MPI_Finalize](wrapper-hid-a-late-crash.md)
- [A wrapper with a dummy `buffer(..)` received into the wrong place](wrapper-of-any-rank-receives-into-wrong-place.md)
- [A wrapper finds the checkpoint directory not empty](wrapper_finds_the_checkpoint_directory_not_empty.md)
- [A wrapper that used descriptor 4 made a Slurm job's status wrong](wrapper_that_uses_descriptor_4_breaks_slurm_status.md)
- [A wrapper's clean-up hid the status of the first cause](wrappers_clean_up_hides_the_first_cause.md)
- [A write that an outage had refused ended in status 0](write-lost-in-an-outage.md)
- [Some sums of `real(10)` as `real(16)`, or the reverse, cannot be told from right ones](wrong_format_of_16_bytes_goes_unseen.md)
- [Locks taken hand over hand hung beside `MPI_Win_lock_all`](yielded_lock_hangs_lock_all.md)
