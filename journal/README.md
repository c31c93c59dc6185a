# The journal

Why Shoal is as it is: each problem, the options with their numbers, and the wrong guesses. Entries describe the code of
their day. "The testbed" is [bench/testbed](../bench/testbed/README.md).

## Collectives
- [plans](plans.md): an algorithm is a pure function to a few strands of steps, and credit is part of the plan.
- [selection](selection.md): a cost model in integers picks the algorithm, the radix and the leaders.
- [steady-choice](steady-choice.md): start-up keeps usual values for the cores, so every start chooses the same plan.
- [size-classes](size-classes.md): the choice is made once for similar sizes, so a new count is cheap.
- [machine](machine.md): one process measures the hardware at start-up, and all take its figures.
- [window](window.md): how much bulk data may be in flight, against the tail of a step.
- [even-pace](even-pace.md): a search over the rules of pacing, which dropped bursts; what a bare prototype reaches on the same wire.
- [bursts](bursts.md): where a step's time goes beside a transpose; slabs as their own grants, sent while the program computes.
- [pacing](pacing.md): bulk work fits into a step's waits, and a node sends by the clock.
- [quiet-ranks](quiet-ranks.md): the library's threads and timers keep off a stepping rank's core.
- [fast-links](fast-links.md): where the cores set the pace, every rank sends its own blocks.
- [zero-copy](zero-copy.md): large blocks spliced to their sockets, with the guards as their checksums.
- [transposes](transposes.md): three routes, slabs that stay in their slots, and staging memory that belongs to the node.
- [families](families.md): the ring and the chain share one conveyor; flat algorithms stay as yardsticks.
- [packages](packages.md): a wheel and a Debian package hold the tree that `make install` makes.
- [partial-collectives](partial-collectives.md): gathers, scatters and scans reuse the relay and the collation.
- [uneven](uneven.md): calls whose counts only the two ends know have one algorithm.
- [neighbourhoods](neighbourhoods.md): they are exchanges of messages, and not plans.
- [persistent-collectives](persistent-collectives.md): each runs in a hidden duplicate of its communicator.
- [kernels](kernels.md): the same bits in any floating-point mode.
- [resilient-loop](resilient-loop.md): the library calls the model and jumps out of it, and a restore takes an inventory of the copies.
- [commits-and-files](commits-and-files.md): a commit syncs every open file, what that costs, and what a recovery still cannot undo.
- [fencing-files](fencing-files.md): a writer holds a lock that names it, so survivors can tell whether a paused rank may still write.
- [files](files.md): collective I/O goes through leaders to aggregators unless nodes can keep their own data, and never rewrites a hole.

## Messages, memory and waiting
- [connections](connections.md): direct and capped, since a relay fails for a third party.
- [forwarding](forwarding.md): beyond the cap, short frames share one connection for each pair of nodes.
- [dense-nodes](dense-nodes.md): on nodes of over 65 ranks, senders share rings.
- [large-tables](large-tables.md): splits, tables and plans among 196,608 ranks.
- [largest-job](largest-job.md): the main job on 1,024 nodes of 192, and a deeper ring for 200 Gbit/s.
- [datagrams](datagrams.md): small collectives go by UDP beside the connection, and a lost packet is repaired in a few round trips.
- [channels](channels.md): a frame is kept until it is acknowledged, so a connection is disposable, and cheap.
- [detours](detours.md): a stuck channel goes round its link, so nothing judges links; the tests that this replaced.
- [interfaces](interfaces.md): ranks take a node's interfaces in turn; DSCP 46; what the site's congestion control costs.
- [early-messages](early-messages.md): what has no credit stays with its sender, and the receiver asks by tag.
- [point-to-point](point-to-point.md): copies, cache lines and round trips, against the best peer.
- [free-receivers](free-receivers.md): ranks that are not sending receive, and a finished call acknowledges the one before.
- [worst-rows](worst-rows.md): jumbo datagrams, and what did not mend the sweeps' slowest collectives.
- [short-path](short-path.md): a small call costs the code and data that it touches, so blocking ones skip the request, the queue and the pass.
- [short-collectives](short-collectives.md): between nodes they are bound by the kernel's TCP, and drift with it.
- [halos](halos.md): sends without requests, passes that stop early, chores on one beat, and lending from 24 KiB.
- [short-messages](short-messages.md): biased locks, a late fence and no unwinding.
- [idle-requests](idle-requests.md): compounds are woken by their parts, and stalled communicators take turns.
- [shared-memory](shared-memory.md): one sparse file a node, with no lock that a stopped rank could hold.
- [one-copy-or-two](one-copy-or-two.md): both are candidates, and one copy wins the all-to-all.
- [single-copy-identity](single-copy-identity.md): every read of another process also reads its token.
- [address-space](address-space.md): a lane maps what its plans claim, and idle lanes give it back.
- [idle-buffers](idle-buffers.md): buffers outlive their call, and a timer gives back their pages.
- [waiting](waiting.md): when to spin, yield or sleep, and when the service thread takes over.
- [crowded-cores](crowded-cores.md): a sentry polls while its squad naps; placing ranks on cores was not kept.

## Failures
- [membership](membership.md): one agent a node gossips heartbeats within a budget; both designs' figures, and what broke.
- [node-agent](node-agent.md): a third thread beats, and one word in shared memory is both the lease and the saved state.
- [failure-detection](failure-detection.md) and [agreement](agreement.md): the first design, in which every rank probed and voted.
- [joining](joining.md): numbers are set aside for new nodes, and the job's vote gives them out.
- [outages](outages.md): an agreement outlasts the call that had no quorum.
- [quick-votes](quick-votes.md): with no fault, an agree is two-phase commit along a tree.
- [absences](absences.md): the newer calls, held to the same promises.
- [left-out](left-out.md): a rank that has been out of touch asks before it aborts or starts a collective.
- [descriptors](descriptors.md): above the soft limit on open files they need no check before each use.
- [unflushed-output](unflushed-output.md): a hidden runtime is unbuffered, and an abort waits longer for a starved writer.
- [error-path](error-path.md): the report first, then the program's output by steps that may crash, then the launcher.
- [finalizing](finalizing.md): it fails for a lost rank or message, unless the program has recovered.

## Starting
- [startup](startup.md): ranks that reach the same local socket are a node, which publishes one record.
- [wrong-launchers](wrong-launchers.md): no job of one by accident, no flag dropped in silence, and three errors that misled.
- [pmix](pmix.md): a rank is connected only during start-up and in an abort, and `mpiexec` hands over to `srun`.
- [binding](binding.md): by default, only a job that leaves no room for another is bound.
- [default-interface](default-interface.md): it is chosen from all nodes' addresses.
- [machines](machines.md): launchers form a tree, and after start-up none depends on another.
- [exit-status](exit-status.md): ranks tell the launcher whom the job finished without, or that it failed.
- [identities](identities.md): a job is known by a required name, and a job with spares runs one program.
- [emulation](emulation.md): frames are stamped at the sender and held at the receiver.

## The interface
- [interface](interface.md): the C ABI is generated from one table.
- [names](names.md): the code has the field's words, and a script that followed definitions put them there.
- [libfabric](libfabric.md): RDMA carries the bytes of streams that begin as TCP, so the channels stay as they are.
- [transport-interface](transport-interface.md): the fabric is four traits, and a transport may hold a buffer until an event gives it back.
- [safe-surface](safe-surface.md): regions lend no slices, and a scope that fails always ends.
- [fortran](fortran.md): the bindings are a client of the C ABI, in a library of their own.
- [fortran-buffers](fortran-buffers.md): every binding takes gfortran's descriptors, which show copies and the sizes of numbers.
- [datatypes](datatypes.md): plans see packed bytes, and data is packed as it streams.
- [cheap-guards](cheap-guards.md): a checksum fused with each copy, and the one pass that must stay.
- [long-halos](long-halos.md): the ring against single copy, stores round the cache, and fewer frames between nodes.
- [swap-buffers](swap-buffers.md): buffers that change owners, a shorter path for short messages, and what bounds halos and uneven traffic.
- [floods](floods.md): many senders to one receiver, with fewer copies, asks and writes.
- [cliffs](cliffs.md): many tags, and columns that are sent or reduced, against plainer ways.
- [communicators](communicators.md): an intercommunicator is one group with two sides.
- [attributes-and-handlers](attributes-and-handlers.md): one implementation for three kinds of object.
- [shared-windows](shared-windows.md): locks that a failure cannot strand.
- [one-sided](one-sided.md): commands go as frames and all answers as messages, so faults need no new handling.

## Tools
- [recorder](recorder.md): each rank keeps its last calls in shared memory, and a failed job makes one report.
- [status](status.md): the tool takes a key from a process of the job, and asks one rank of each node.
- [report](report.md): the shortest time of any rank is the moving, and the rest is waiting.
- [call-sites](call-sites.md): deadlocks and errors name their lines, and calls pay nothing for it.
- [doctor](doctor.md): it calls the launcher's own sums, and runs a real job; plans are drawn by logical clocks.

## Checking
- [checker](checker.md): one schedule, on symbols, proves a plan. [proofs.txt](proofs.txt) has the runs at full size.
- [simulator](simulator.md): the production engine under seeded faults, in virtual time.
- [simulated-channels](simulated-channels.md): the real channels over simulated TCP, in place of a model of them.
- [simulated-weather](simulated-weather.md): queues, loss and hundreds of nodes, which show the first design's collapse.
- [real-process-tests](real-process-tests.md): how we know that they can fail, and what they found.
- [quick-tests](quick-tests.md): one scheduler, a quick set and a long one, and where their time goes.
- [steady-tests](steady-tests.md): judging stragglers on recordings, and memory by counting allocations.
- [audit](audit.md): recorded histories, held against the promises.
- [promise-checks](promise-checks.md): the figures of each repeat of the check against the list of promises.
- [long-runs](long-runs.md): the last runs of the known cases, half a million seeds, the trials of endurance and the fleet's faults, with every miss.
- [loosened-checks](loosened-checks.md): the tests and promises that had been made less strict, and what became of each.
- [ten-seconds](ten-seconds.md): how soon a fault is an error everywhere, on up to 1,000 nodes.
- [endurance](endurance.md): slow ranks, floods, strangers and fuzzing.
- [conformance](conformance.md): MPICH's own tests, why 11 of 642 fail, and eight real programs.
- [tidal](tidal.md): an example whose digest shows something.
- [documentation](documentation.md): the pages' commands are run, on a fresh machine too, and the plot shows losses as it does wins.

## Measuring
- [baseline](baseline.md): the first commit that did the main job.
- [speed](speed.md): the bars against the peers, and what the promises cost.
- [bars](bars.md): every speed target, in two rounds; most are missed.
- [fast-paths](fast-paths.md): what the wider interface cost, and how much was won back.
- [bench](bench.md): rival algorithms take turns within one job.
- [cost-of-the-mends](cost-of-the-mends.md): the main job before and after the bugs were mended.
- [control-packets](control-packets.md): how many the busiest node sends a second, on the wire.
- [footprint](footprint.md): memory and start-up, on up to 8,192 ranks.
- [flood](flood.md): 32,767 senders to one rank, in 1.4 MiB and without a storm of dials.
- [forecast](forecast.md): the main job at full size, simulated.
- [real-machines](real-machines.md): speed and faults off the emulator.
- [changed-tests](changed-tests.md): independent verdicts on the tests that changed since the last release.
- [eased-tests](eased-tests.md): the verdict on each test that was eased before the last release.
- [record-at-size](record-at-size.md): a record of 303 jobs with few files, held against each promise.
- [mixtures](mixtures.md): a seeded mixture of calls on real processes, and the bugs that it finds.
- [core-leftovers](core-leftovers.md), [detector-limits](detector-limits.md) and [unusual-programs](unusual-programs.md): why the remaining known issues are open.
- [cost-of-correctness](cost-of-correctness.md): what the fixes since the last release cost.
- Excusing only failed processes was undone: it failed `MPI_Finalize` after valid recoveries. A member that has left a communicator can still hide its crash.

## Bugs
One file for each cause: how it showed, the fix, its test and its cost. Those that are still open are the [known issues](../docs/known-issues.md).
- [After one crash, a small disk took no more checkpoints](bugs/abandoned-checkpoint-fills-the-disk-for-good.md)
- [An abandoned pass's text was written into the result at exit](bugs/abandoned-pass-writes-into-result-at-exit.md)
- [An abort got the status of a crash that was over](bugs/abort-got-an-old-status.md)
- [Under Hydra, an early abort now and then gave status 9](bugs/abort-in-start-up-under-hydra.md)
- [A passive access failed if its target waited in `MPI_Finalize`](bugs/access-to-a-rank-in-finalize-fails.md)
- [An acknowledgement hid a refused message](bugs/acknowledgement-hides-a-refused-message.md)
- [A rank in doubt did too much in a collective, and too little in an abort](bugs/acting-in-doubt.md)
- [`MPI_Get_address` gave the address of a freed copy](bugs/address-of-a-section-is-a-freed-copy.md)
- [Under AddressSanitizer a recovery killed every survivor](bugs/address-sanitizer-kills-the-survivors.md)
- [An outage inside an agree costs the ranks that do not repeat it](bugs/agree-split-by-an-outage.md)
- [An agreement that was run again left out a silent rank](bugs/agreement-run-again.md)
- [Thousands of agreements starved the heartbeats, and were late](bugs/agreements-starved-heartbeats.md)
- [With `mpi_f08`, an allocatable array of `real(10)` was summed as `real(16)` again](bugs/allocatable_extended_reals_are_summed_as_quads.md)
- [`MPI_Alltoallv` matched `MPI_Alltoallw`](bugs/alltoallv_matches_alltoallw.md)
- [Another thread's call turned off the check for a freed copy](bugs/another-threads-call-turns-off-the-copy-check.md)
- [A member without the communicator answered only an asker that was cut off](bugs/answer-went-to-one-asker.md)
- [A struct type built by appending took the square of its fields in memory](bugs/appended-struct.md)
- [An array with bounds from 0 was taken for a copy](bugs/array-from-zero-is-taken-for-a-copy.md)
- [An array that was protected again got the first value of its earlier life](bugs/array-protected-again.md)
- [An array that `x = pack(...)` had allocated was sent as its first element](bugs/array_assigned_from_an_intrinsic_is_sent_as_its_first_element.md)
- [Three kinds of section moved the wrong elements with `mpi_f08`](bugs/associate-of-a-section-moves-wrong-elements.md)
- [`associate (east => u(grid%nx, :))` sent the wrong elements](bugs/associate-with-a-component-subscript-sends-wrong-row.md)
- [Two files of ECMWF's FIAT do not compile](bugs/associate_name_for_a_dummy_is_refused.md)
- [An array that `pack` had allocated was summed wrongly through a dummy `type(*) :: x(:)`](bugs/assumed_type_dummy_of_a_packed_array_sums_wrongly.md)
- [Survivors could not get a file's size in atomic mode](bugs/atomic-size-after-a-crash.md)
- [An attribute was missing while another thread set it again](bugs/attribute-vanishes.md)
- [The audit forgave a kill in `MPI_Finalize`](bugs/audit-forgave-a-kill-in-finalize.md)
- [A directory that is restored from a backup which never deletes is refused](bugs/backup_that_never_deletes_is_refused.md)
- [A bad link to a rank in an exit handler was not found](bugs/bad-link-to-an-exit-handler.md)
- [Under Slurm, a bad `-wdir` was blamed on the program](bugs/bad-wdir-blamed-the-program.md)
- [A buffer of a `block` that began an OpenMP region did not compile](bugs/block_in_an_openmp_region_does_not_compile.md)
- [Blocked ports held up the dials behind them](bugs/blocked-ports.md)
- [A blocking Fortran call ran over the copy of a section that was too short](bugs/blocking_call_overruns_its_copy.md)
- [A broadcast into a vector subscript delivered nothing](bugs/broadcast-into-a-vector-subscript-is-lost.md)
- [A buffer that was passed by `%VAL` or `%REF` crashed](bugs/buffer-passed-by-val-crashes.md)
- [A receiver that woke read a buffer that its finalized sender had reused](bugs/buffer-read-after-finalize.md)
- [Reads of a pipe from Fortran's or Python's buffer are not seen](bugs/buffered_piped_input_is_read_on_after_a_recovery.md)
- [A burst of signals held up the launcher's end](bugs/burst-of-signals-held-up-the-end.md)
- [Ranks on crowded cores took a healthy link for broken](bugs/busy-ranks-take-a-fast-link-for-broken.md)
- [A blocking call in the destructor of a thread's key panicked](bugs/call-in-a-keys-destructor.md)
- [Calls that make something, and calls between two sides, escaped the signature](bugs/calls-that-escaped-the-signature.md)
- [A cancelled `MPI_Isendrecv` was delivered](bugs/cancelled-isendrecv.md)
- [A send that was not cancelled was dropped](bugs/cancelled-sends.md)
- [`10M` meant ten months](bugs/capital_m_means_months.md)
- [A handler that passed SIGTERM on left the job running](bugs/chained-handler-swallowed-sigterm.md)
- [A partition that changed after `MPI_Pready` was delivered](bugs/changed-partition.md)
- [A changed send buffer jammed a healthy link](bugs/changed_send_buffer_breaks_the_link.md)
- [A checkpoint reached the disk before the records that it followed](bugs/checkpoint-outlives-the-records-before-it.md)
- [The checkpoint was removed though the launcher had lost the result](bugs/checkpoint_is_deleted_though_the_launcher_lost_the_result.md)
- [Checks took the only socket from the tests of a link](bugs/checks-starve-the-tests-of-a-link.md)
- [The child of a rank that was left out changed a shared window](bugs/child_of_a_left_out_rank_spoils_a_window.md)
- [`shoal status` named each node's first rank as a straggler](bugs/chores-passed-for-computing.md)
- [The test of 100,000 communicators failed on a slow machine](bugs/churn-test-ran-out-of-time.md)
- [Closing a file after a shrink failed the recovered job](bugs/close-after-shrink.md)
- [A closed standard output killed the rank](bugs/closed-standard-descriptors.md)
- [A program that closed Shoal's descriptors was told of an internal error](bugs/closed_descriptor_is_an_internal_error.md)
- [A rank that had closed its standard output printed into its checkpoint](bugs/closed_stdout_damages_confirmed_checkpoints.md)
- [A close was taken for a read, and a rewind hid one](bugs/closing_an_input_fails_a_recovered_model.md)
- [The flags of CMake and of pkg-config together printed an error](bugs/cmake-and-pkg-config-name-the-plugin-twice.md)
- [Built with CMake, a section sent the wrong elements](bugs/cmake-build-sends-wrong-section.md)
- [Naming `MPI::MPI_C` first ended valid jobs](bugs/cmake-with-c-first-gets-the-plain-mpif.md)
- [With CMake and `-flto`, widened reals were summed wrongly](bugs/cmake-with-lto-sums-wide-reals-wrongly.md)
- [With `FC=mpifort`, CMake could not link C++ with Fortran](bugs/cmake-with-mpifort-cannot-link-mixed-code.md)
- [A collective read of a device met a false end of file](bugs/collective-read-without-a-size.md)
- [A transpose of columns hung beside small allreduces](bugs/column-transpose-beside-steps.md)
- [A commit wrote out only one of the units of a file](bugs/commit-flushes-one-of-two-units-of-a-file.md)
- [A commit left the text for a pipe in its buffer](bugs/commit-leaves-piped-streams-in-their-buffers.md)
- [A commit did not write out a reopened standard output](bugs/commit-leaves-reopened-stdout-in-its-buffer.md)
- [A commit overlooked a rank's probed message to itself](bugs/commit-misses-probed-message-to-self.md)
- [A commit missed the units of a Fortran library that Python had loaded](bugs/commit-misses-the-units-of-a-loaded-fortran-library.md)
- [A commit succeeded though it could not write out a Fortran unit](bugs/commit-overlooks-a-lost-fortran-write.md)
- [A commit refused safe programs with windows](bugs/commit-refuses-a-safe-window-program.md)
- [A commit skipped a file whose file system had failed](bugs/commit-skips-a-file-whose-disk-has-failed.md)
- [A commit skipped a stream that another thread had locked](bugs/commit-skips-a-locked-stream.md)
- [A commit crashed beside another thread's write to a string](bugs/commit_crashes_beside_a_threads_internal_write.md)
- [A commit crashed if one file was open on two units (a regression)](bugs/commit_crashes_for_a_file_that_is_open_twice.md)
- [A stream to a monitor failed a commit](bugs/commit_fails_for_a_monitors_stream.md)
- [`MPI_Compare_and_swap` refused an integer of a selected kind](bugs/compare_and_swap_refuses_an_f90_integer.md)
- [`MPI_Irecv(cells%depth)` without an interface received nothing](bugs/component-without-interface-receives-nothing.md)
- [A copy of `mpiexec` started nothing under Slurm](bugs/copied_mpiexec_fails_in_slurm.md)
- [Coverage notes went to one misnamed file](bugs/coverage-notes-go-to-one-misnamed-file.md)
- [Ranks that crashed during a short cut were never confirmed dead](bugs/crash-in-a-short-cut-is-never-confirmed.md)
- [Once the disk had failed, a crash inside a commit ended the job](bugs/crash_in_a_commit_ends_a_job_whose_disk_is_gone.md)
- [The launcher killed a crashed rank's wrapper, with status 0](bugs/crashed_ranks_wrapper_is_killed_with_status_0.md)
- [Crashes used up a node's staging memory](bugs/crashes_use_up_a_nodes_staging_memory.md)
- [Ranks that gave different labels or tags waited for an hour](bugs/crossed-calls.md)
- [Two sides of a partition evicted each other](bugs/crossed-evictions.md)
- [`MPI_Intercomm_create` named the culprit by its rank in the job](bugs/culprit-named-by-its-process.md)
- [A node that was cut off in `MPI_Init` was found after 15 s](bugs/cut-in-start-up.md)
- [The abort of a rank that was left out ends its side of a cut](bugs/cut_off_abort_ends_its_side.md)
- [A machine that was cut off in an agreement ended with 16](bugs/cut_off_agreement_has_status_16.md)
- [A sender's pause puts off the error of a link that damages its frames](bugs/damage-behind-a-pause.md)
- [On libfabric, a job stayed stuck after damage and loss had ended](bugs/damage_on_libfabric_strands_a_message.md)
- [A damaged header crashes libfabric's software providers](bugs/damaged-header-crashes-the-provider.md)
- [A right datatype was refused for the kind of its base variable](bugs/datatype-with-an-offset-is-refused.md)
- [A job that had failed exited with 0](bugs/dead-job-with-status-0.md)
- [Half-written checkpoints of dead jobs filled the disk](bugs/dead_jobs_half_written_checkpoints_fill_the_disk.md)
- [Some waits for messages could never end](bugs/deadlines-for-messages.md)
- [A short lack of kernel memory left a rank deaf](bugs/deaf-after-a-lack-of-memory.md)
- [A link with a deep queue was called broken](bugs/deep-queues.md)
- [A datatype of very many levels overflowed the stack](bugs/deep-types.md)
- [Deleting failed under `umask 177`](bugs/delete-under-a-umask.md)
- [Deleting needed a free inode](bugs/delete-without-inodes.md)
- [A member that had left could not be acknowledged](bugs/departed-members.md)
- [A member that had left was hidden behind one that computed](bugs/deserter-behind-a-late-member.md)
- [Short buffered sends, a detach and then the receives hung](bugs/detach-before-receive-hung.md)
- [On emulated links, a detour by a respawned process ended the job](bugs/detour-by-respawned-rank-breaks-emulated-link.md)
- [After many respawns, a cut link with a way round failed calls](bugs/detour-is-missed-after-many-respawns.md)
- [The warning of a detour named a node that does not exist](bugs/detour-warning-misnames-a-joined-node.md)
- [`MPI_Comm_disconnect` returned with messages unfinished](bugs/disconnect-returned-early.md)
- [Going back to the disk left a later array as it was](bugs/disk-rollback-keeps-newer-array.md)
- [`shoal doctor` passed a checkpoint directory that could not be written](bugs/doctor-passed-a-bad-checkpoint-directory.md)
- [Dots in the names of nodes hid their racks](bugs/dotted-node-names-hide-racks.md)
- [Each return to the disk cost one more image of memory](bugs/each-disk-rollback-leaks-an-image.md)
- [A frozen rank of an earlier job overwrote the next job's file](bugs/earlier-jobs-writer.md)
- [A crash before `MPI_Init`, or a sole task's, had status 0](bugs/early-crash-had-status-0.md)
- [An older message let a restore undo a one-sided access](bugs/early-message-lets-a-restore-undo-an-access.md)
- [A disk that came back empty was never written again](bugs/emptied-checkpoint-disk-is-never-used-again.md)
- [A wrapper that ended its serial helper killed a healthy job](bugs/ending_a_serial_helper_kills_the_job.md)
- [The ends of a broken link were cut off before they had reported it](bugs/error-late-after-two-faults.md)
- [`MPI_File_close` dropped the error of close(2)](bugs/error-of-closing.md)
- [Calls that make a group kept errors to themselves](bugs/errors-kept-from-those-making-a-group.md)
- [Errors and inquiries did not cross the last link that heartbeats crossed](bugs/errors-missed-the-last-link.md)
- [An error waited behind those of other communicators](bugs/errors-queued-behind-others.md)
- [A C++ exception left the resilient loop half open](bugs/exception_leaves_the_loop_half_open.md)
- [A neighbourhood collective against any other hung](bugs/exchanges-had-no-number.md)
- [An excuse outlived its program](bugs/excuse-outlived-its-program.md)
- [A SIGPIPE that was excused lost the result file](bugs/excused_sigpipe_loses_the_result_file.md)
- [An exit handler could still make a rank send freed memory, or could not finish a collective](bugs/exit-moves-requests-onto-copies.md)
- [A forked child's exit gave its parent wrong sums](bugs/exit-of-a-forked-child.md)
- [A rank that called `exit` went on sending freed memory](bugs/exit-sent-freed-memory.md)
- [A `real(10)` buffer was summed as IEEE quadruple, with success](bugs/extended_reals_are_summed_as_quads.md)
- [Asking `suspend-timeouts` for more time ended the job](bugs/extending-a-suspension-ended-the-job.md)
- [Records that the last release had written in external32 read as rubbish](bugs/external32-old-records.md)
- [external32 padded records as this machine does](bugs/external32-padding.md)
- [external32 dropped a stride that was given in bytes](bugs/external32-stride.md)
- [After a failed close, a late rank's shared write overwrote synced records](bugs/failed-close-rewinds-the-shared-pointer.md)
- [A process that could not listen again stayed deaf](bugs/failed-listen-was-final.md)
- [A job that could not write its result deleted its checkpoint](bugs/failed-output-deletes-checkpoint.md)
- [The file of a failed pass was never synced](bugs/failed-pass-leaves-its-file-unsynced.md)
- [A persistent collective that one rank failed to start matched its next round](bugs/failed-start-lost-its-place.md)
- [A resume that failed deleted the only whole checkpoint](bugs/failed_resume_deletes_the_intact_checkpoint.md)
- [Seeds of the simulator that failed](bugs/failing-seeds.md)
- [A rank that failed late in `MPI_Init` left a Slurm job hanging](bugs/failure_late_in_init_hangs_slurm_job.md)
- [A fault cancelled another thread's receive from its own rank](bugs/fault-cancels-own-receive.md)
- [A harmless fault hid a rank's failure](bugs/fault-excused-a-failure.md)
- [A hybrid model learnt only at its first fault that it could not recover](bugs/fault-in-an-openmp-region.md)
- [A later fault started the ten seconds afresh](bugs/faults-in-a-row.md)
- [With 48 files, a job never got back to speed after an outage](bugs/few-files-stall-a-job-after-an-outage.md)
- [The fifth shrink on a link that stays broken is refused](bugs/fifth_shrink_is_refused.md)
- [Only rank 0's `file_perm` counted](bugs/file-perm-of-other-ranks.md)
- [The hint `filename` was not the given name](bugs/filename-hint.md)
- [`MPI_Finalize` waited twice for a pause beside an idle spare](bugs/finalize-beside-an-idle-spare.md)
- [`MPI_Finalize` failed for an outage that was over](bugs/finalize-blames-the-outage-before-a-from-group-call.md)
- [`MPI_Finalize` overlooked lost messages](bugs/finalize-deduced-its-losses.md)
- [`MPI_Finalize` failed for a message that had arrived](bugs/finalize-fails-for-a-delivered-message-on-a-freed-comm.md)
- [`MPI_Finalize` did not always warn of a message that was never received](bugs/finalize-forgot-an-unreceived-message.md)
- [A forked child that finalized hung, and broke its parent's links](bugs/finalize-in-a-child.md)
- [A signal handler that finalized hung the job](bugs/finalize-in-a-signal-handler.md)
- [`MPI_Finalize` succeeded with a freed receive half done](bugs/finalize-left-freed-receives.md)
- [`MPI_Finalize` waited twice for one pause](bugs/finalize-waited-twice-for-a-pause.md)
- [On libfabric, MPI_Finalize hung on a paused rank](bugs/finalize-waits-for-paused-peer-on-libfabric.md)
- [A job that has finished fails if a node is cut off in `MPI_Finalize`](bugs/finished_job_fails_in_finalize.md)
- [A job began again although its first checkpoint was on disk](bugs/first-checkpoint-on-disk-is-passed-over.md)
- [A build with flags by hand lacks the plug-in, and can pass wrong elements](bugs/flags-by-hand.md)
- [A network that kept flapping held a rebuild for 31 s](bugs/flapping-network-held-a-vote.md)
- [A full accept queue read as a broken link](bugs/floods.md)
- [A freed communicator was forgotten while others still needed it](bugs/forgotten-groups.md)
- [`fork` deadlocked with a thread that made a window under the program's own fork-safe mutex](bugs/fork_deadlocks_with_a_programs_atfork_lock.md)
- [A forked child died of SIGSEGV if the rank had no free descriptor](bugs/forked_child_crashes_without_a_free_file.md)
- [A former spare could not go back to the disk](bugs/former_spare_lacks_a_first_value.md)
- [The launcher kills a former spare's wrapper as it saves files, says nothing, and gives status 0](bugs/former_spares_wrapper_is_killed_with_status_0.md)
- [The Fortran library aborted if it had no memory for a section's copy](bugs/fortran-copy-without-memory-aborts.md)
- [Under `-fcheck=all` a recovery killed every survivor](bugs/fortran-debug-build-cannot-recover.md)
- [A Fortran file name kept its leading blanks](bugs/fortran-file-name-keeps-leading-blanks.md)
- [A stripped Fortran library that never called MPI could hand on an `MPI_IN_PLACE` that was taken for data](bugs/fortran-handed-on.md)
- [Three programs that ran with 0.1.0 did not compile](bugs/fortran-of-last-release-does-not-compile.md)
- [A second Fortran plug-in's `MPI_IN_PLACE` was taken for data](bugs/fortran-plugins.md)
- [A Fortran library with a private `MPI_IN_PLACE` had it taken for data](bugs/fortran-private-blocks.md)
- [Requests on Fortran sections had stale data](bugs/fortran-sections.md)
- [A handler that aborted while gfortran held its table of units lost every Fortran buffer](bugs/fortran-table-locked.md)
- [A Fortran library that was linked without MPI and hid its symbols had `MPI_IN_PLACE` taken for data](bugs/fortran-unlinked-library.md)
- [Frames were sent before the peer had proved itself](bugs/frames-before-the-handshake.md)
- [Freeing a communicator beside a blocked receive gave the wrong source](bugs/free-beside-a-blocked-call.md)
- [Freeing a shared window waited for nobody](bugs/free-of-a-shared-window.md)
- [A new key found the attribute of a freed one](bugs/freed-keyval-came-back.md)
- [A receive that an exit handler freed had a gap in its data](bugs/freed-receive-has-a-gap.md)
- [Writes whose requests were freed passed a commit](bugs/freed-write-slips-through-a-commit.md)
- [Freeing a communicator whose agree had no quorum failed every rank](bugs/freeing_after_an_agree_without_quorum_fails_all.md)
- [One outage failed all later `_from_group` calls](bugs/from_group_fails_for_good_after_an_outage.md)
- [A frozen node held its launcher after the job had ended](bugs/frozen-node-held-its-launcher.md)
- [A wrapper that tried again with other arguments held a finished job](bugs/frozen_ranks_retrying_wrapper_hangs_shoal_run.md)
- [A full Btrfs disk left a file in atomic mode locked](bugs/full-btrfs-lock.md)
- [A full checkpoint disk ended a healthy job](bugs/full-checkpoint-disk-ends-job.md)
- [A link that the job itself had filled was called broken](bugs/full-links.md)
- [A broken link with a way round ended the job when its relay was full](bugs/full-relay-fails-a-link-with-a-way-round.md)
- [A receive from a finalized rank hung if its node was asked too much else](bugs/full-table-of-inquiries.md)
- [A message passed one that was lost, if a probe or the earlier receive took any tag](bugs/gap-behind-a-wildcard.md)
- [`real(10)` was summed as quadruple if it came through a dummy `type(*)`](bugs/generic_sum_still_takes_extended_reals_for_quads.md)
- [gfortran 11 moved the wrong elements of `class(*)`](bugs/gfortran-11-moves-wrong-elements-of-class-star.md)
- [With gfortran 16, a name for `(cells%salt)` sent wrong data](bugs/gfortran-16-bracketed-parts.md)
- [gfortran by another name had no checks](bugs/gfortran-by-another-name.md)
- [Global Arrays built only with `ENABLE_I8=OFF`](bugs/global-arrays-needs-narrow-integers.md)
- [A grandchild died of SIGSEGV if its parent had changed user and closed its descriptors](bugs/grandchild_of_another_user_cannot_store.md)
- [`MPI_Intercomm_create` guessed what a late leader would bring](bugs/guesses-about-a-late-leader.md)
- [A crash in two threads could take 30 s to end the rank](bugs/halted-with-the-loaders-lock.md)
- [A signal that the program handled killed all idle spares](bugs/handled-signal-killed-idle-spares.md)
- [After a signal that the program outlived, a machine that lost its ranks failed](bugs/handled_signal_fails_a_machine_that_lost_its_ranks.md)
- [After a SIGTERM that it outlived, a job never again waited for a spare](bugs/handled_sigterm_ends_all_later_waits_for_spares.md)
- [On a full emulated link, handshakes never ended](bugs/handshake-behind-emulated-queue.md)
- [On a link that passes only small packets, handshakes passed for progress](bugs/handshakes-passed-for-progress.md)
- [With `-I` by hand, widened reals in a derived type were summed wrongly](bugs/handwritten-flags-sum-wide-reals-wrongly.md)
- [A loop of recovery gave up on a broken link after 4 seconds, and not 48](bugs/hasty-rounds.md)
- [`./model | head` in a wrapper failed a finished job](bugs/head-failed-a-finished-job.md)
- [`| head` fails a finalized program that checks its output, and never stops an endless one](bugs/head_fails_or_hangs_a_finalized_program.md)
- [A node that was back from a long cut was left out](bugs/healed-node-evicted.md)
- [An outage that heals fails a recovered job, on each machine that had lost its ranks](bugs/healed_outage_fails_a_machine_that_lost_its_ranks.md)
- [A link passed heartbeats, but was too narrow for an error](bugs/heartbeats-shorter-than-errors.md)
- [A helper that names `MPI_Init` without calling it counts as a rank](bugs/helper_that_names_init_counts_as_a_rank.md)
- [The `MPI_IN_PLACE` of a stripped library that hides its symbols and is linked without MPI is refused](bugs/hidden_in_place_is_refused.md)
- [A stripped library that hides its symbols is refused if its link names `libmpi_fortran.so.1`](bugs/hidden_library_linked_by_file_name_is_refused.md)
- [A huge page passed for a leak in two tests](bugs/huge-pages-passed-for-a-leak.md)
- [Hydra died as several hosts finished, and lost their last output](bugs/hydra-died-as-hosts-finished.md)
- [Hydra died when several hosts crashed at once](bugs/hydra-died-of-crashes-at-once.md)
- [After Ctrl-C, Hydra killed ranks that were still saving their output](bugs/hydra-killed-slow-savers.md)
- [Hydra killed the survivors of a crash](bugs/hydra-killed-survivors.md)
- [Under Hydra, one crash costs more ranks if their wrappers do not `exec`](bugs/hydra_kills_the_wrappers_of_survivors.md)
- [Under `-fdefault-integer-8`, `MPIX_Comm_iagree` left each rank its own flag](bugs/iagree_under_wide_integers_keeps_its_own_flag.md)
- [A bad link is not found while the rank that needs it computes](bugs/idle-link-is-found-late.md)
- [An idle spare had four threads](bugs/idle-spare-had-four-threads.md)
- [The pause of a member that nobody needed ended a job with a window](bugs/idle_members_pause_ends_a_window_job.md)
- [A buffer that the call ignores ended the job](bugs/ignored-buffer-ends-the-job.md)
- [The plug-in could not read some valid buffers](bugs/inherited-component-does-not-compile.md)
- [An input that another program had appended to was not parked](bugs/input_that_has_grown_is_not_parked.md)
- [An install killed a job that waited at its rendezvous](bugs/install-killed-a-job-at-its-rendezvous.md)
- [A handler that aborted lost the output that it had interrupted, and stripped runtimes lost all](bugs/interrupted-output.md)
- [An invalid call fails the valid call before it](bugs/invalid-call-fails-the-one-before.md)
- [MPI_Iprobe between other messages never heard that its source was lost](bugs/iprobe-between-steps-never-fails.md)
- [A loop of MPI_Iprobe never heard that its fifth source was lost](bugs/iprobe-of-a-fifth-source-never-fails.md)
- [`MPI_Isendrecv` refused a count that overstated its section](bugs/isendrecv_refuses_an_overstated_receive.md)
- [A job failed after it had removed its checkpoint](bugs/job-fails-after-removing-its-checkpoint.md)
- [Other users could write in a join directory](bugs/join-directory-was-shared.md)
- [`--join` refused `--ports` and `--address`](bugs/join_refuses_ports_and_address.md)
- [The launcher of a node that has joined outlasts its job](bugs/joined-launcher-outlasts-its-job.md)
- [A rank that joined got a partner on its own host](bugs/joined-rank-gets-a-partner-on-its-own-host.md)
- [A joined node's launcher deleted the checkpoint of a job that was asked to end](bugs/joined_node_deletes_a_stopped_jobs_checkpoint.md)
- [`--join --respawn` does not replace a stopped rank that is its node's only process](bugs/joined_node_leaves_its_stopped_rank_unreplaced.md)
- [A kept group lacked the replaced rank](bugs/kept-group-loses-replaced-rank.md)
- [`MPI_FLOAT` and `MPI_DOUBLE` were not held against their buffers](bugs/kind-check-skips-most-datatypes.md)
- [`10 end if` turned off the check of sections](bugs/labelled-end-if-turns-off-the-section-check.md)
- [`; 10 end if` in a comment or a continued string stopped a build](bugs/labelled_end_in_a_string_stops_a_build.md)
- [After many shrinks, a lossy link put healthy ranks out of the job](bugs/large-ledger.md)
- [A link that loses only large packets was not found while its sender computed](bugs/large-packets-untested.md)
- [A rank whose last thread had ended lived on](bugs/last-thread.md)
- [A left-out rank deleted the file that the survivors had renamed into place](bugs/late-deletion-of-a-replacement.md)
- [A late rank that entered the call started the ten seconds afresh](bugs/late-entry-restarted-soundings.md)
- [Agree, shrink and rebuild had no deadline](bugs/late-for-an-agreement.md)
- [Inquiries left too late in a large job](bugs/late-inquiries.md)
- [A repeated `_from_group` call succeeded for some members only, long after the fault](bugs/late-member-succeeded-alone.md)
- [Links were probed too seldom in a large job](bugs/late-probes.md)
- [A rank that woke just after its node was taken for paused](bugs/late-riser.md)
- [After the other machine was lost, no signal ended the launcher](bugs/launcher-ignores-sigterm-and-timeout-after-a-machine-is-lost.md)
- [`shoal run` killed a stopped rank during a suspension](bugs/launcher-killed-a-rank-during-a-suspension.md)
- [The launcher lost output, and exited with 0](bugs/launcher-loses-output.md)
- [Under a launcher of another build, a job could not outlive the crash of a node](bugs/launcher-of-another-build-lost-survivors.md)
- [Signals killed the ranks, missed them, or were missed](bugs/launcher-signals.md)
- [A launcher hung when all ranks of a job ended at once](bugs/launcher_hangs_when_all_ranks_end_at_once.md)
- [](bugs/launcher_of_another_build_loses_survivors.md)
- [A thread that waited for one lock of `MPI_Win_lock_all` blocked the others](bugs/lazy-lock-blocks-other-threads.md)
- [A program that was built with a leak checker failed for the library's memory](bugs/leak-checkers.md)
- [A rank that was left out appended its stale buffer](bugs/left-out-rank-appends-its-stale-buffer.md)
- [A left-out rank wrote to a file that it had opened after waking](bugs/left_out_rank_keeps_a_file_that_it_opens_late.md)
- [A rank that knew that it was left out created the result anew](bugs/left_out_rank_truncates_the_result.md)
- [The commit of a rank that was left out blamed a descriptor (a regression)](bugs/left_out_ranks_commit_blames_a_descriptor.md)
- [A request that nothing matched hid that a rank had left](bugs/leftover-requests-hid-finalize.md)
- [The simulator's oracle asked for less than the promises](bugs/lenient-oracle.md)
- [With `-lgfortran`, a halo sent freed memory](bugs/lgfortran-turns-off-the-section-check.md)
- [No receive would have been accepted by the `cxi` provider](bugs/libfabric-short-tags.md)
- [libfabric wrote a byte into a file that had taken one of its descriptors](bugs/libfabric-writes-into-the-programs-files.md)
- [A link with no way round was found only once a computing rank entered the call](bugs/link-unseen-while-its-peer-computes.md)
- [A listening thread's wait failed before it could be cancelled](bugs/listener-fails-before-its-cancel.md)
- [A living rank was excused in advance](bugs/living-rank-was-excused.md)
- [A library's constructor that called MPI could hang with another thread](bugs/loader-lock.md)
- [On a mount with local locks, two machines overwrote each other's synced records](bugs/local-locks.md)
- [Another user could queue files on the job's local sockets](bugs/local-sockets.md)
- [`MPI_Win_lock_all` deadlocked with locks taken in rank order](bugs/lock_all_deadlocks_with_ordered_locks.md)
- [A cycle of locks hung if a rank had an idle thread](bugs/lock_cycle_hangs_with_threads.md)
- [A wait for a lock that had timed out kept others from it](bugs/lock_that_timed_out_keeps_others_out.md)
- [A collective write dropped the program's `lockf` lock](bugs/lockf-dropped.md)
- [Locking memory was taken for a read](bugs/locking_memory_trips_a_parked_stream.md)
- [A write of no characters was taken for a read](bugs/log_that_is_only_written_fails_as_read.md)
- [A restore undid the access of an origin that restored nothing](bugs/lone_restore_undoes_an_access.md)
- [A long line got line breaks](bugs/long-line-got-line-breaks.md)
- [A link that was broken for 40 s told every healthy rank that it was left out](bugs/long-outage.md)
- [Waits of over a second for a core had a healthy link taken for broken](bugs/long-waits-for-a-core.md)
- [A long write of a healthy job failed another job's open](bugs/long-write-bars-another-job.md)
- [The loop gave up after a minute if only TCP was out](bugs/loop-gives-up-on-a-blocked-link.md)
- [The loop hung on a rank in the program's own agreement](bugs/loop-hangs-on-an-agree.md)
- [The checkpoint was removed though the last output was lost](bugs/loop_ends_without_writing_out_its_result.md)
- [The resilient loop hung on a rank in a `_from_group` call](bugs/loop_hangs_on_a_rank_in_from_group.md)
- [A revocation was lost in a long cut](bugs/lost-revocation.md)
- [Once an idle spare's node is silent, `shoal suspend-timeouts` is refused](bugs/lost_idle_spare_forbids_suspending_timeouts.md)
- [A lost rank's helper failed a Slurm job that had recovered](bugs/lost_ranks_helper_fails_a_recovered_slurm_job.md)
- [A machine that was not upgraded was called absent](bugs/machine-of-another-build-was-called-absent.md)
- [A machine that paused in start-up held the others for minutes](bugs/machine-paused-in-start-up.md)
- [Thousands of agreements at once stopped the agent, or ended the process](bugs/many-agreements.md)
- [With `mpi_f08`, a right sum of an allocatable `real(16)` ended the job](bugs/matched_sum_of_allocatable_quads_is_refused.md)
- [Two living ranks could not exchange messages after a collective had failed for a pause](bugs/messages-after-a-pause.md)
- [MINLOC and MAXLOC wrote beyond their pairs](bugs/minloc-padding.md)
- [MINLOC and MAXLOC gave the wrong index among zeroes](bugs/minloc-zeroes.md)
- [`mlockall` filled a node's shared memory under a limit on the size of files](bugs/mlockall-fills-shared-memory.md)
- [The shared pointer started again after a folder was moved](bugs/moved-folder.md)
- [A recovery overlooked a stream whose file had been renamed](bugs/moved-forcing-file.md)
- [A model that moves or swaps a protected array is wrong after a recovery](bugs/moved-protected-arrays.md)
- [A widened `MPI_REAL` overwrote the rest of an array of a derived type](bugs/mpi-real-for-real4-changes-its-meaning.md)
- [A program of MPICH's hung when a rank exited with 0](bugs/mpich-program-hung-after-an-exit.md)
- [No Fortran file compiled with `-march=native`](bugs/mpifort_refuses_march_native.md)
- [`MPI_Mrecv` panicked in a flood](bugs/mrecv-in-a-flood.md)
- [A partition started a muster's ten seconds afresh](bugs/muster-after-two-faults.md)
- [`MPI_Comm_create_group` succeeded though a member had made another call](bugs/muster-took-any-report.md)
- [A link that named `-lmpi_fortran` twice ended the job](bugs/naming_mpi_fortran_twice_ends_the_job.md)
- [A rank's own `mpiexec` failed under `--respawn`](bugs/nested-launch-failed-under-respawn.md)
- [The communicator made after an outage failed for that outage](bugs/new-comm-fails-for-the-outage-before-it.md)
- [The batch script failed obscurely for a program of the last release](bugs/new_batch_script_refuses_old_binary.md)
- [A node with an old copy of the directory destroyed the disk's checkpoint](bugs/newcomer-with-old-disk-destroys-checkpoint.md)
- [A new rank 0 with an empty disk let the shared one fill up](bugs/newcomer_with_an_empty_disk_fills_the_shared_one.md)
- [The news of a broken link took six hops, each behind a queue](bugs/news-took-six-hops.md)
- [A peer with no descriptor left hid the way round a link](bugs/no-files-hide-a-way-round.md)
- [Nobody owned the status, streams and signals of a Slurm step](bugs/nobody-owned-a-step.md)
- [Containers and tight limits](bugs/odd-surroundings.md)
- [A failed pass's buffered send ended a job that had recovered](bugs/old-bsend-error-ends-recovered-job.md)
- [In an old object, `MPI_Type_size(MPI_REAL)` gave 8 under `-fdefault-real-16`](bugs/old-objects-real-16.md)
- [`MPI_Sizeof` ended the job in an object file of the last release](bugs/old-objects-sizeof-ends-the-job.md)
- [An object of the last release with `-fdefault-real-8` ended in `MPI_Type_vector`](bugs/old_object_cannot_make_a_datatype.md)
- [One probe ended a job during another rank's pause](bugs/one-idle-probe-ends-a-job-for-a-pause.md)
- [A node with one link left was left out](bugs/one-link-left.md)
- [One open gave its ranks different files](bugs/one-open-two-files.md)
- [A user's operation hung behind a file call](bugs/operation-behind-a-file-call.md)
- [A blocking reduction ran its operation on another thread](bugs/operation-on-another-thread.md)
- [The simulator's oracle misses a relay that comes late](bugs/oracle-misses-a-late-relay.md)
- [An ordered write and another thread's shared write got the same bytes](bugs/ordered-beside-shared.md)
- [A request whose peers have all finalized can wait for `SHOAL_DEADLINE`](bugs/orphan_waits_for_the_deadline.md)
- [Other launchers missed a crash](bugs/other-launchers-missed-a-crash.md)
- [Survivors could not go on under Slurm and Hydra](bugs/other-launchers.md)
- [A receiver with no file left hung the job](bugs/out-of-files.md)
- [Saving output damaged files, and missed some](bugs/output-saved-while-in-use.md)
- [A collective overwrote its own input, and succeeded](bugs/overlapping-buffers.md)
- [Rebuilds waited over 30 s for each other's spares](bugs/overtaken-reservation.md)
- [A rank that died of its own failed filter gave status 0](bugs/own_filters_death_has_status_0.md)
- [A local array that `pack` had allocated could end the job, by what had lain on the stack](bugs/packed_array_is_refused_by_chance.md)
- [Rewinding a Fortran unit hid that it had been read where it was parked](bugs/parked_unit_that_is_rewound_at_its_end.md)
- [A partition puts off the error for a link that broke before it](bugs/partition-hides-a-broken-link.md)
- [A pause of two seconds beside a deep queue was taken for a broken link](bugs/pause-behind-a-queue.md)
- [A pause put off the error for a node that loses large packets](bugs/pause-puts-off-the-error-for-a-bad-port.md)
- [A paused aggregator wrote old data over what the others had saved since](bugs/paused-aggregator-writes-old-data.md)
- [A wait for a lock overlooked a paused second reader](bugs/paused-second-reader.md)
- [A pending receive hid that a rank had finalized](bugs/pending-receive-hid-finalize.md)
- [A file with `x = 1; 10 end if` did not compile](bugs/plug_in_refuses_a_label_after_a_semicolon.md)
- [A file with an MPI buffer did not compile with `-fcompare-debug`](bugs/plug_in_refuses_compare_debug.md)
- [Under PMIx, a second program read the first one's records](bugs/pmix-kept-an-earlier-programs-keys.md)
- [A failed collective write moved only some ranks' pointers](bugs/pointer-after-a-failed-write.md)
- [A pointer to an inherited component gave a wrong sum](bugs/pointer-to-an-inherited-part-sends-wrong-data.md)
- [A pointer to an array that `pack` had allocated moves the wrong elements](bugs/pointer_to_a_packed_array_moves_wrong_elements.md)
- [Threads that polled starved a blocking call](bugs/pollers-starve-a-blocking-call.md)
- [A rank that polled a window never heard of a silent member](bugs/polling_a_window_never_hears_of_a_silent_rank.md)
- [A loop that polled its own flag under a lock hung if it also put](bugs/polling_loop_that_also_puts_hangs_on_a_paused_rank.md)
- [A model that polls a piped standard input fails after a recovery](bugs/polling_standard_input_fails_after_a_recovery.md)
- [A loop that polled for a lost node hung if what it fetched kept changing](bugs/polling_that_fetches_news_hangs.md)
- [`--map-by ppr:N:node --bind-to core` bound nothing](bugs/ppr-node-left-ranks-unbound.md)
- [A fault inside a `print` hung the loop](bugs/print-of-a-global-sum-hangs-the-loop.md)
- [Printing a write's error let lost output end in status 0](bugs/printed-file-error.md)
- [Private memory passed its budget](bugs/private-memory.md)
- [`MPI_Get_count` gave twice the count under `-fdefault-real-8`](bugs/probe-counts-wide-reals-twice.md)
- [Threads that probed one source shared a deadline](bugs/probes-shared-a-deadline.md)
- [A put of structs inside a node took ten times their size](bugs/put-of-structs-takes-memory.md)
- [Under `-fdefault-real-8`, every put of `MPI_REAL` ended the job](bugs/put-of-widened-reals-ends-the-job.md)
- [In Python, commits saved an array that the model had dropped](bugs/python-commit-saves-an-array-that-the-model-has-dropped.md)
- [A Python model that used `COMM_SELF` could not recover](bugs/python-loop-fails-after-using-comm-self.md)
- [In Python, a restore scrambled a transposed array](bugs/python-restore-scrambles-transposed-array.md)
- [mpi4py's `sendrecv` crashed a survivor](bugs/python-sendrecv.md)
- [mpi4py's lower-case `allreduce` hung the survivors of a crash](bugs/python_allreduce_hangs_after_a_crash.md)
- [`Revoke` missed mpi4py's lower-case reductions on an intercommunicator](bugs/python_allreduce_on_an_intercomm_misses_revoke.md)
- [Python's `commit` missed a dropped array that had been protected while empty](bugs/python_commit_misses_a_series_that_began_empty.md)
- [Python's commit overlooked a dropped array that came from `bcast`](bugs/python_commit_overlooks_a_dropped_broadcast_array.md)
- [Python's `commit` called an empty array dropped](bugs/python_commit_refuses_an_empty_array.md)
- [Python's `commit` called an empty array dropped if its name was a variable (a regression)](bugs/python_commit_refuses_an_empty_array_named_at_run_time.md)
- [A fault jumped over Python's interpreter](bugs/python_loop_jumps_out_of_the_interpreter.md)
- [Python's `wait` ended the job on a full disk](bugs/python_wait_ends_the_job_on_a_full_disk.md)
- [A queue of agrees missed the 30 s](bugs/queued-agrees-were-late.md)
- [Each queued write put the error off by 4.5 s](bugs/queued-writes.md)
- [The test of quick gets failed on a busy machine](bugs/quick-gets-test-on-a-busy-machine.md)
- [A quick vote hung, or gave a paused rank another result](bugs/quick-votes.md)
- [A thread that reused a closed number got `MPI_File_write_at`'s data in its own file](bugs/racing-thread-gets-shoals-write.md)
- [A node with few good links took itself for cut off](bugs/rack-behind-a-bad-uplink-cuts-itself-off.md)
- [A rank that had missed an agree's result went on voting for 8 s](bugs/rank_that_missed_a_freed_agree_votes_on.md)
- [Probes and inquiries had fixed rates, so a process with many waits had its errors late](bugs/rates-that-did-not-grow.md)
- [`file_perm=0444` failed the open](bugs/read-only-file-perm.md)
- [`read (unit, pos=1)` met a false end after a recovery](bugs/read_at_pos_1_meets_the_end_after_a_recovery.md)
- [A model that keeps its own records is refused](bugs/reader_that_keeps_its_place_is_refused.md)
- [A section of reals was refused as one of strings](bugs/real-section-is-taken-for-strings.md)
- [A receive refused a message that fitted its section, if that ended inside an element](bugs/receive_that_fits_its_section_is_truncated.md)
- [Three receives that missed a message that had been sent](bugs/receives-that-missed-their-messages.md)
- [A recovered Fortran model read the wrong forcing](bugs/recovered-model-reads-the-wrong-forcing.md)
- [The new launcher failed a recovered job of the last release](bugs/recovered_job_of_the_last_release_gets_137.md)
- [A program that recovered by a revocation and a `_from_group` call failed in `MPI_Finalize`](bugs/recovery-by-from-group-failed-finalize.md)
- [A recovery hid a failed write of a checkpoint](bugs/recovery-hides-a-failed-checkpoint-write.md)
- [A recovery did not close unit 6](bugs/recovery-leaves-unit-6-open.md)
- [Recovery went round for ever on a broken link, or failed with status 0](bugs/recovery-loops.md)
- [A recovery rewound a stream under its reader](bugs/recovery-rewinds-a-stream.md)
- [A recovery dropped what Fortran had read ahead of a pipe](bugs/recovery_drops_fortrans_buffered_input.md)
- [A recovery moved the writes of a stream by a gigabyte](bugs/recovery_parks_a_stream_that_grew_its_own_file.md)
- [A nonblocking collective write that was refused blocked](bugs/refused-iwrite-all-blocks.md)
- [A relative seek undid another thread's write](bugs/relative-seek.md)
- [A relay with few files failed a link with a way round](bugs/relay-with-few-files.md)
- [Notices that pushed each other out of a full view were announced again and again](bugs/renewed-notices.md)
- [Ranks that went back from a shrink to an agree cleared one that had missed it](bugs/repeated_agree_leaves_its_share_in_the_witness.md)
- [After an outage, a vote got another's result or put healthy ranks out](bugs/repeats-after-an-outage.md)
- [The library wrote into a file that had taken the number of one of its descriptors](bugs/replaced-descriptors.md)
- [A replaced rank took its failed write along](bugs/replaced-rank-takes-its-write-error-along.md)
- [The report blamed innocent ranks](bugs/report-blames-innocent-ranks.md)
- [The report missed a rank that had finalized early](bugs/report-misses-an-early-finalizer.md)
- ["NATIVE" was refused](bugs/representation-in-capitals.md)
- [Requests from before the loop defeated every recovery](bugs/request-from-before-loop-defeats-recovery.md)
- [`MPI_Parrived` and `MPI_Comm_iflush_buffer` ignored their communicator's handler](bugs/requests-ignore-their-handler.md)
- [A job that was queued again resumed another job's checkpoint](bugs/requeued-job-resumes-another-jobs-checkpoint.md)
- [After a requeue, the tools saw a node of the job's earlier life](bugs/requeued_job_has_a_phantom_node.md)
- [A job that is queued again runs beside nodes that joined by another script](bugs/requeued_job_runs_beside_spares_of_another_script.md)
- [A job that was queued again ran beside the nodes that had joined it](bugs/requeued_job_runs_twice_beside_its_spares.md)
- [A respawn hid a death in MPI_Finalize](bugs/respawn-excused-a-death.md)
- [With as many ports as the manual asked for, no process could be respawned](bugs/respawn-found-no-port.md)
- [`--respawn` ignored a Fortran runtime error](bugs/respawn-ignored-an-exit.md)
- [A process that was respawned after an upgrade ran another model](bugs/respawn-mixed-two-libraries.md)
- [No process could be respawned once the job's folder was renamed](bugs/respawn-refused-in-a-renamed-folder.md)
- [A respawned process gives up for good if the join directory's disk is full for a moment](bugs/respawn_gives_up_on_a_full_disk.md)
- [After a handled warning, `--respawn` replaced the ranks that SIGTERM ended](bugs/respawn_ignores_a_second_kind_of_request_to_end.md)
- [Respawning kept a terminated job running](bugs/respawn_keeps_a_terminated_job_running.md)
- [`--respawn` killed the healthy wrapper of a paused rank](bugs/respawn_kills_the_wrapper_of_a_paused_rank.md)
- [`--respawn` never replaced a rank that stayed stopped](bugs/respawn_leaves_a_stopped_rank_unreplaced.md)
- [`--respawn` does not replace a rank that crashes behind `| tee`](bugs/respawn_misses_a_crash_behind_a_pipeline.md)
- [A respawn renamed the file that a living rank was writing](bugs/respawn_renames_a_log_in_use.md)
- [A respawned rank ran an edited Python script](bugs/respawn_runs_an_edited_python_script.md)
- [A respawn emptied the log of the rank that it replaced](bugs/respawn_truncates_the_log_of_the_rank_it_replaces.md)
- [`--respawn` never replaces a rank whose inner wrapper is stopped with it](bugs/respawn_waits_for_a_stopped_inner_wrapper.md)
- [A process that was respawned during an outage gave up](bugs/respawned-process-gave-up-in-an-outage.md)
- [After a respawn, a host that could exchange no data was never left out](bugs/respawned-process-hides-that-its-host-is-cut-off.md)
- [A failed respawn or a handled signal cost the job](bugs/respawning-was-brittle.md)
- [Respawns used up the launcher's open files](bugs/respawns-used-up-files.md)
- [Respawned processes waited for a job whose ranks had all died](bugs/respawns-waited-for-a-dead-job.md)
- [A restore overwrote quicker ranks' accumulates](bugs/restore-overwrites-one-sided-update.md)
- [A job with other arguments resumed a checkpoint](bugs/resume-accepts-other-arguments.md)
- [A program with one more array resumed a checkpoint that lacked it](bugs/resume-accepts-other-arrays.md)
- [An array was resumed as another type](bugs/resume-reads-an-array-as-another-type.md)
- [A job resumed from a checkpoint that a recovery had abandoned](bugs/resume-takes-abandoned-checkpoint.md)
- [A resume through a symbolic link erased the archive](bugs/resume-through-a-link-erases-the-archive.md)
- [A job resumed a checkpoint in which one of its arrays had no elements](bugs/resume_accepts_an_array_that_was_empty.md)
- [SIGTERM and then SIGKILL lost the checkpoint](bugs/resume_deletes_a_killed_launchers_checkpoint.md)
- [A backup that was put beside a later run was deleted](bugs/resume_deletes_a_restored_backup.md)
- [A resumed job deleted the operator's copy of its checkpoint](bugs/resume_deletes_the_operators_copy.md)
- [After a recovery, a `_from_group` call matched one that had failed](bugs/retried_from_group_matches_the_failed_call.md)
- [A call made at once after a rejected one matched the others' first](bugs/retry-matched-the-rejected-call.md)
- [Under Slurm, a wrapper that started its lost rank again kept a finished job running](bugs/retrying_wrapper_hangs_a_finished_slurm_job.md)
- [A wrapper that kept starting its program again held up the job](bugs/retrying_wrapper_holds_up_its_job.md)
- [Launches with different arguments joined as one job](bugs/reused-job-name-mixed-two-commands.md)
- [Revoking a communicator also revoked a C library's duplicate](bugs/revoke_reaches_a_librarys_own_duplicate.md)
- [A revocation did not cross a cut that went one way](bugs/revoked-by-a-deaf-node.md)
- [Revoking an intercommunicator of mpi4py panicked healthy ranks](bugs/revoking_an_intercomm_of_mpi4py_panics.md)
- [`MPI_Rget` succeeded without its data](bugs/rget-without-its-data.md)
- [A right sum of `real(16)` was refused for a `real(10)` that MPI never saw](bugs/right_sum_of_quads_is_refused_for_another_files_real_10.md)
- [A stalled muster had all answer all, and still missed a rejection](bugs/roll-call-of-a-muster.md)
- [A running job recovered from another job's checkpoint](bugs/running-job-loads-another-jobs-checkpoint.md)
- [In Rust, a fault on one thread of a pass left the others waiting](bugs/rust-loop-hangs-with-two-threads.md)
- [In Rust, a pass that had met a fault could finish the loop](bugs/rust-pass-that-met-a-fault-succeeds.md)
- [In Rust a second resilient loop was not refused](bugs/rust_second_loop_is_not_refused.md)
- [In Rust, the world was revoked after a loop that had recovered](bugs/rust_world_is_dead_after_the_loop.md)
- [Jobs with one command were mixed after a launch that joined nothing](bugs/same-command-jobs-were-mixed.md)
- [Without socket filters, any user could write to a job's local sockets](bugs/sandbox-left-sockets-open.md)
- [A sandbox entered after `MPI_Init` broke the job](bugs/sandbox.md)
- [A scalar that a function points to crashed, or sent other data](bugs/scalar-from-a-pointer-function-crashes.md)
- [A scratch file outlived its failed pass](bugs/scratch-file-outlives-its-failed-pass.md)
- [A pending collective's buffer was sent after the program had freed it](bugs/sealed-collectives.md)
- [A pending send's buffer was sent after the program had freed it](bugs/seals.md)
- [Failing or cancelling very many sends took minutes](bugs/search-for-a-send.md)
- [A search missed the last link of a node](bugs/search-misses-a-last-link.md)
- [A search missed the few nodes between two racks](bugs/search-misses-the-way-round-two-racks.md)
- [A second job deleted a running job's checkpoint while its rank 0 was dead](bugs/second-job-deletes-while-rank-0-is-dead.md)
- [Under Hydra with `-disable-auto-cleanup`, a task's second MPI program hung](bugs/second_program_hangs_under_tolerant_hydra.md)
- [Under `--respawn`, a script's second MPI program is refused](bugs/second_program_is_refused_under_respawn.md)
- [After gfortran 12, a section of an array that `pack` had allocated was sent as its first element](bugs/section_of_a_packed_array_moves_one_element.md)
- [A restore undid the broadcast of a seed](bugs/seed-from-the-clock.md)
- [A sender that had forgotten a communicator finalized, though its message was lost](bugs/sender-forgets-a-lost-message.md)
- [A send-and-receive kept its error until its send was taken](bugs/sendrecv-kept-its-error.md)
- [A failed `MPI_Sendrecv` hid that it had taken a message](bugs/sendrecv-swallows-a-message.md)
- [The launcher crashed where its session had no number](bugs/session-zero.md)
- [Another user could share a port of the job's](bugs/shared-ports.md)
- [A shared window trusted a left-out rank, and starved a writer](bugs/shared-windows.md)
- [`Communicator::ship` dropped a block if a rank was listed twice](bugs/ship-drops-a-block.md)
- [Numbers that are cut short, or wrap](bugs/short-numbers.md)
- [After a short outage, a node that came back late was left out](bugs/short-outage-evicts-a-late-node.md)
- [A partition that was never sent had arrived](bugs/short-partitioned-message.md)
- [A queued shrink met the repeat of the agree before it](bugs/shrink-met-a-repeated-agree.md)
- [A signal to every process reached each rank twice](bugs/signal-arrived-twice.md)
- [A signal cut off a filter of ksh93 unnoticed](bugs/signal-cut-off-a-filter-on-a-socket.md)
- [A signal cut off a filter, and the status was 0](bugs/signal-cut-off-a-filter.md)
- [A signal to a batch job killed its watchers](bugs/signal-killed-the-watchers.md)
- [The handler of SIGPIPE was visible after `MPI_Finalize`](bugs/sigpipe_handler_is_not_hidden.md)
- [SIGTERM ended idle spares though the program handled it](bugs/sigterm-killed-idle-spares.md)
- [SIGTERM did not end the loop's wait for spares](bugs/sigterm_does_not_end_the_wait_for_spares.md)
- [SIGTERM does not end the wait for spares if the missing node fell silent](bugs/sigterm_leaves_the_wait_for_a_silent_nodes_spare.md)
- [In atomic mode, the size showed part of a write](bugs/size-in-atomic-mode.md)
- [A size limit was found late on a link that other nodes filled](bugs/size-limit-beside-full-link.md)
- [`MPI_Sizeof` gave a piece of the data as the size](bugs/sizeof-without-interface-gives-garbage.md)
- [A transpose keeps copies of the slabs that arrive out of turn](bugs/slabs-out-of-turn.md)
- [A caller went to sleep with no timer running](bugs/sleeper-without-timers.md)
- [A stalled checkpoint disk hid a crash](bugs/slow-checkpoint-disk-hides-a-crash.md)
- [A link is reported while a third slow detour could carry its data](bugs/slow-detours-in-a-row.md)
- [A link that was slow for a while cost RDMA for good](bugs/slow-link-costs-rdma-for-good.md)
- [On libfabric, a slow link was taken for broken](bugs/slow-link-is-taken-for-broken-on-libfabric.md)
- [A lossy link was called broken on a crowded machine](bugs/slow-lossy-and-crowded.md)
- [Soundings reached few links in time, and missed jumbo frames](bugs/slow-soundings.md)
- [The receipt for output tore lines, and a slow reader kept a checkpoint](bugs/slow_reader_leaves_a_finished_jobs_checkpoint.md)
- [A signal was lost while Slurm's controller was away](bugs/slurm-controller-lost-a-signal.md)
- [Slurm cut a task's record in two](bugs/slurm-cut-a-record.md)
- [Under `mpiexec` in Slurm, ranks waited in start-up for a task that had died](bugs/slurm-ranks-waited-for-a-dead-task.md)
- [Under Slurm, a slow reader lost output](bugs/slurm-slow-reader-lost-output.md)
- [Under Slurm, mpiexec started too few ranks, or too many on a node](bugs/slurm-step-had-the-wrong-shape.md)
- [Under Slurm, a job that was over waited for a stopped rank](bugs/slurm-step-waited-for-a-stopped-rank.md)
- [After Slurm had suspended a job, mpiexec stopped itself for good](bugs/slurm-suspension-stopped-mpiexec.md)
- [Under Slurm, a job that reached its timeout had status 0](bugs/slurm-timeout-had-status-0.md)
- [A crash on a small signal stack saved no output](bugs/small-signal-stack.md)
- [Under PMIx, a node of one process could not join](bugs/sole-task-could-not-join.md)
- [Soundings filled a slow link, and it was called broken](bugs/soundings-filled-slow-links.md)
- [A former spare kept a newer array when the job went back to the disk](bugs/spare-keeps-newer-array.md)
- [A spare took the rank of another folder](bugs/spare-of-another-folder.md)
- [A spare that reads its missing input through a filter, before `MPI_Init`, is not noticed](bugs/spare_behind_a_filter_reads_no_input_unnoticed.md)
- [The spare for rank 0 read an empty input](bugs/spare_for_rank_0_reads_empty_input.md)
- [A spare was refused for an input that nobody had](bugs/spare_is_refused_for_input_that_nobody_had.md)
- [A rebuild's waits for nodes of spares added up](bugs/spares-asked-in-turn.md)
- [Spares alone ignored the disk's checkpoint](bugs/spares-ignore-the-disks-checkpoint.md)
- [Spares that left at the same instant crowded each other out](bugs/spares-left-together.md)
- [Spares never joined if the last member died just after its rebuild](bugs/spares-lost-with-the-last-member.md)
- [Idle spares replace ranks that obey SIGTERM, so the job runs on](bugs/spares_keep_a_terminated_job_running.md)
- [A provider that spun inside a call hung the job](bugs/spinning_provider_hangs_the_job.md)
- [An answer that came late was taken for a new one](bugs/stale-answers.md)
- [A freed handle came back after 511 objects, and an error's code after 127 errors](bugs/stale-handles.md)
- [An outer step's `PMI_FD` failed an inner `srun --mpi=pmix`](bugs/stale-pmi-fd.md)
- [Stalled communicators put off the error of another](bugs/stalled-communicators.md)
- [On a full disk, a stalled deletion removed the survivors' file](bugs/stalled-deletion.md)
- [A survivor read on in its standard input](bugs/standard_input_is_not_parked_by_a_recovery.md)
- [With libfabric, `MPI_Init` could free the environment under another thread](bugs/start-up-frees-the-environment.md)
- [Rank 0 kept buffers from measuring the links](bugs/start-up-keeps-its-buffers.md)
- [`MPI_Init` crashed a thread that had 32 KiB of stack](bugs/start-up-overflows-a-small-stack.md)
- [A job that shares its core with others can be starved](bugs/starved-transposes.md)
- [A profiler in a static library did not see Fortran's calls](bugs/static-profiler-misses-fortran-calls.md)
- [An abort lost the output of static runtimes and of wide C++ streams](bugs/static-runtimes-lost-output.md)
- [`shoal status` blamed idle spares](bugs/status-blames-spares.md)
- [`shoal status` called a working node "stopped, dead or cut off"](bugs/status-called-a-node-behind-a-detour-silent.md)
- [After an upgrade, `shoal status` denied that a running job existed](bugs/status-denied-a-job-of-another-build.md)
- [`shoal status` judged lost packets too soon](bugs/status-judged-losses-too-soon.md)
- [`shoal status` misjudged a deadlock of wildcard receives](bugs/status-misjudged-a-wildcard-deadlock.md)
- [A live `shoal status` took a stalled job past its budget of packets](bugs/status-over-budget.md)
- [The test of the rule for the status had never run whole](bugs/status-rule-had-never-run.md)
- [`shoal status` reported a deadlock in a healthy job](bugs/status-showed-a-deadlock-that-was-none.md)
- [`shoal status` was slow on a crowded machine, and left out a stopped rank](bugs/status-slow-or-incomplete.md)
- [`shoal status` calls a running job STOPPED, for a rank that was replaced](bugs/status_blames_a_rank_that_was_replaced.md)
- [`shoal status PID` denied the job of `mpiexec` under Slurm](bugs/status_denies_mpiexec_in_slurm.md)
- [`shoal status` gave pid 0 for a newcomer](bugs/status_gives_pid_0_for_a_respawned_rank.md)
- [After a respawn on a host, `shoal status` no longer sees that its link is slow](bugs/status_misses_a_slow_link_after_a_respawn.md)
- [`shoal status` panicked without a newcomer's file](bugs/status_panics_without_the_join_directory.md)
- [Lists of finalizing or paused ranks made healthy nodes silent](bugs/statuses-displaced-heartbeats.md)
- [The launcher killed a job for a short pause](bugs/stopped-ranks-killed.md)
- [Stopping a tool that never calls MPI killed its wrapper](bugs/stopped_tool_kills_its_wrapper.md)
- [A store beside a long put failed the window](bugs/store_beside_a_long_put_fails_the_window.md)
- [A loop that stored in its own part under a lock was taken for one that polls](bugs/storing_in_own_window_is_taken_for_polling.md)
- [A link is taken for broken in a storm of resets](bugs/storms-of-resets.md)
- [The call after one without a communicator stood in for it](bugs/stray-collectives.md)
- [A test of strided buffers failed now and then](bugs/strided-test-measured-the-scheduler.md)
- [A strided get over two attachments swelled its target](bugs/strided_get_over_two_attachments_swells_the_target.md)
- [A stripped library's array ended the job when it started with 1.0](bugs/stripped-librarys-zeroes-end-the-job.md)
- [A link that failed only data, and then a partition or a pause, took up to 15 s](bugs/stuck-data-was-not-listed.md)
- [A script's jobs were mixed after a crash](bugs/successive-jobs-were-mixed.md)
- [A large job that was suspended for a few seconds blamed the nodes that resumed last](bugs/suspended-job-resumed-unevenly.md)
- [`shoal suspend-timeouts` suspended no deadline](bugs/suspension-left-deadlines-in-force.md)
- [`shoal suspend-timeouts` did not reach nodes that had joined](bugs/suspension-missed-nodes-that-joined.md)
- [Suspicions about agreements](bugs/suspicions-eviction.md)
- [Suspicions about `Region`, Fortran's callbacks and other wrong answers](bugs/suspicions-exits.md)
- [Suspicions about files and Fortran](bugs/suspicions-files.md)
- [Suspicions about a rank's side of failures](bugs/suspicions-forgotten.md)
- [Suspicions about handles, codes and culprits](bugs/suspicions-groups.md)
- [Suspicions about the launcher](bugs/suspicions-launcher.md)
- [Suspicions about point to point](bugs/suspicions-messages.md)
- [Suspicions about what ranks compare](bugs/suspicions-mismatches.md)
- [Suspicions about strangers](bugs/suspicions-strangers.md)
- [Soundings and probes swamp a very slow node](bugs/swamped-node.md)
- [Sync and close succeeded without syncing](bugs/sync-without-a-sync.md)
- [Partitioned messages whose tags differed by a multiple of 2^29 failed](bugs/tags-that-collided.md)
- [Nodes that were paused in turn took each other for paused](bugs/taking-turns.md)
- [A model that stopped on SIGTERM lost its checkpoint](bugs/terminated-job-removes-its-checkpoint.md)
- [A job that SIGTERM ended got the status of a crash that it had recovered from](bugs/terminated_job_has_status_of_a_recovered_crash.md)
- [A test could take a stranger for a rank that had survived](bugs/test-took-a-stranger-for-a-rank.md)
- [A program's thread-local arrays overflowed the stacks of the library's threads](bugs/thread-local-arrays.md)
- [Global Arrays did not compile with CMake](bugs/three-cmake-flags-break-global-arrays.md)
- [The tidal model ended if a rank paused in its output](bugs/tidal-dies-after-a-pause-in-its-output.md)
- [The tidal example removed its only checkpoint before its result was out](bugs/tidal-last-checkpoint.md)
- [`--timeout` did not cover the rendezvous](bugs/timeout-missed-the-rendezvous.md)
- [`system("./mpi_tool")` hung under Slurm](bugs/tool-of-a-rank-hung-under-slurm.md)
- [After a replacement, two messages named the wrong thing](bugs/tools-misnamed-former-spares.md)
- [Tools and options that failed late, or without a word](bugs/tools-that-spoke-too-late.md)
- [`MPI_REPLACE` tore a derived type of `MPI_WCHAR`](bugs/torn-wide-characters.md)
- [`transpose(cells%salt)` sent the other components](bugs/transpose-of-a-component-sends-other-components.md)
- [A run that was resumed twice left its first checkpoint](bugs/twice-resumed-run.md)
- [A forecast that was resumed twice could not resume again](bugs/twice_resumed_checkpoint_is_refused.md)
- [Two builds raced to make their folder](bugs/two-cargos-raced-for-their-folder.md)
- [Two failed writes put the pointer back by only one](bugs/two-failed-writes.md)
- [A user's operation on addresses that lie far apart ended the process](bugs/type-too-wide-to-lay-out.md)
- [Nobody confirmed a crash while the rest of its node was stopped](bugs/unconfirmed-crash.md)
- [Processes with different settings or builds worked together](bugs/unequal-settings.md)
- [Output was lost when SIGTERM overtook an abort, or a writer had no core](bugs/unhalted-aborter.md)
- [A recovery left a unit on `/dev/null` open](bugs/unit_on_dev_null_outlives_its_pass.md)
- [A unit that a pass had read to its end was not watched after a recovery](bugs/unit_that_was_read_to_its_end_is_not_watched.md)
- [The loop hung on a partitioned send that was not ready](bugs/unready-partition.md)
- [A nonblocking call on `cells%depth` ends the job if another buffer costs its file the C descriptors](bugs/unrelated_buffer_costs_a_file_its_c_descriptors.md)
- [A join directory that the machines do not share shows only at the first crash](bugs/unshared_join_directory_is_found_at_the_first_crash.md)
- [A spare that missed its welcome held up rebuilds and `MPI_Finalize`](bugs/unwelcomed-spares.md)
- [A thread that was unwound inside a call hung its job](bugs/unwound-threads.md)
- [A `--report` that could not be written was found only at the end](bugs/unwritable-report-was-found-last.md)
- [A job whose spares could replace nobody started without a word](bugs/useless_spares_are_found_at_the_first_crash.md)
- [A program that used only a library's module did not link](bugs/user_of_a_fortran_library_does_not_link.md)
- [Vacancies took most of the trace](bugs/vacancies_take_most_of_the_trace.md)
- [Valid programs with `associate` did not compile](bugs/valid-associate-does-not-compile.md)
- [Three valid buffers ended the job](bugs/valid-fortran-buffers-end-the-job.md)
- [The plug-in refused valid scalar subscripts, and substrings of constants](bugs/valid_subscripts_do_not_compile.md)
- [Under `-fdefault-real-8`, `real(4)` output through a view of `MPI_REAL` was scrambled](bugs/view_of_widened_reals_misplaces_single_output.md)
- [A wait succeeded for a commit that had skipped the disk](bugs/wait-confirms-commit-that-skipped-disk.md)
- [A wait or test for all kept the error of a lost peer](bugs/wait-for-all-kept-an-error.md)
- [`MPI_Waitany` outlasted a deserter](bugs/waitany-outlasts-a-deserter.md)
- [`MPI_Waitany` outlasts a peer that has finalized](bugs/waitany-outlasts-a-finalized-peer.md)
- [A message that waited for a free connection neither left nor failed](bugs/waiting-for-room.md)
- [The wait for the chair kept starting afresh](bugs/waiting-for-the-chair.md)
- [A rebuild's waits for nodes of spares added up](bugs/waits-for-spares.md)
- [What no launcher tells](bugs/what-launchers-do-not-tell.md)
- [A widened `MPI_REAL` was refused for one count only](bugs/wide-real-is-refused-for-a-count-of-two.md)
- [A wildcard receive hung on the second lost rank](bugs/wildcard-and-a-second-loss.md)
- [The oracle expected a receive from any rank to know its sender](bugs/wildcard-before-its-message.md)
- [A receive from any rank hung on a member that never got the group](bugs/wildcard-missed-a-miscarriage.md)
- [`MPI_Win_free` succeeded though a member had died](bugs/win-free-hides-a-failure.md)
- [`MPI_Win_test` can say no just after a barrier](bugs/win-test-after-a-barrier.md)
- [`MPI_Win_complete` failed a target that had ended its epoch and was exiting](bugs/win_complete_fails_a_target_that_exits.md)
- [After one recovery, `MPI_Win_free` hid every later failure](bugs/win_free_hides_a_second_crash.md)
- [A window failed for an outage that was over](bugs/window-fails-for-an-outage-that-is-over.md)
- [The commit asked for a barrier that was there](bugs/window_check_overlooks_the_barrier.md)
- [Accesses fail while an exit handler is yet to free their window](bugs/window_freed_at_exit_fails_accesses.md)
- [`MPI_Finalize` sent the program a SIGCHLD](bugs/witness-caused-a-sigchld.md)
- [A witness kept a program's own filter open](bugs/witness-held-a-filter-open.md)
- [A pipeline of ksh93 hid a crash](bugs/witness-missed-a-ksh-pipeline.md)
- [A machine that woke after its job had failed ran on for ten minutes](bugs/woken-machine-outlasted-its-job.md)
- [A left-out rank that woke got 31 more flushes](bugs/woken-rank-draws-tickets.md)
- [A rank that was left out woke without doubting it](bugs/woken-without-doubt.md)
- [A machine that woke after its job had finished ran on for ten minutes](bugs/woken_machine_outlasts_a_finished_job.md)
- [A rank 0 that woke after it was left out withdrew the confirmed checkpoint](bugs/woken_rank_0_withdraws_the_confirmed_checkpoint.md)
- [A rank that was left out got stale data from `MPI_Rget`](bugs/woken_rank_rgets_stale_data.md)
- [A rank that was left out changed a shared window when it woke](bugs/woken_rank_spoils_shared_memory.md)
- [A loop that worked inside its own epoch was still taken for polling](bugs/work_inside_own_epoch_is_still_taken_for_polling.md)
- [A wrapped program's `_exit(0)` counted as status 1](bugs/wrapped-exit-0-failed.md)
- [A wrapper hid a crash after MPI_Finalize](bugs/wrapper-hid-a-late-crash.md)
- [A wrapper with a dummy `buffer(..)` received into the wrong place](bugs/wrapper-of-any-rank-receives-into-wrong-place.md)
- [A wrapper finds the checkpoint directory not empty](bugs/wrapper_finds_the_checkpoint_directory_not_empty.md)
- [A wrapper that used descriptor 4 made a Slurm job's status wrong](bugs/wrapper_that_uses_descriptor_4_breaks_slurm_status.md)
- [A wrapper's clean-up hid the status of the first cause](bugs/wrappers_clean_up_hides_the_first_cause.md)
- [A write that an outage had refused ended in status 0](bugs/write-lost-in-an-outage.md)
- [Some sums of `real(10)` as `real(16)`, or the reverse, cannot be told from right ones](bugs/wrong_format_of_16_bytes_goes_unseen.md)
- [Locks taken hand over hand hung beside `MPI_Win_lock_all`](bugs/yielded_lock_hangs_lock_all.md)
