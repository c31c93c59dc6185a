# Every entry of the journal

[Twenty of them](README.md) matter most. [The bugs](bugs/README.md) have a list of their own.

## Collectives
- [plans](plans.md): an algorithm is a pure function to a few strands of steps, and credit is part of the plan.
- [selection](selection.md): a cost model in integers picks the algorithm, the radix and the leaders.
- [steady-choice](steady-choice.md): start-up keeps usual values for the cores, so every start chooses the same plan.
- [two-hops](two-hops.md): a fast card takes 32 messages of a round side by side, so 1,024 nodes need two rounds.
- [noisy-machines](noisy-machines.md): a rank with its own core stays awake, and start-up times a train of messages.
- [one-interpreter](one-interpreter.md): the short path runs the executor's own code, compiled without what it does not need.
- [no-interruptions](no-interruptions.md): the library's threads take their turns in a stepping rank's waits.
- [size-classes](size-classes.md): the choice is made once for similar sizes, so a new count is cheap.
- [crowded-machines](crowded-machines.md): the main job among 32,768 processes before and after the work on its speed, and what stands in the way. [cost-where-cores-are-free](cost-where-cores-are-free.md) has the cost elsewhere, and [a check](check-of-changed-tests-for-speed.md) the verdicts on changed tests.
- [where-the-time-goes](where-the-time-goes.md): the main job at full size on real machines, phase by phase, beside its limit.
- [full-size-restart](full-size-restart.md): the transpose, a commit and a restart among 32,768 processes, and what grew with the job.
- [beside-peers-on-real-machines](beside-peers-on-real-machines.md): legs beside MPICH and Intel MPI on 64 noisy machines.
- [bars-after-batches](bars-after-batches.md): every bar of speed after batches, the pool and compression; most are missed.
- [machine](machine.md): one process measures the hardware at start-up, and all take its figures.
- [whole-network](whole-network.md): it measures with the farthest host of a survey, and divides a port among its nodes. [changed-tests-network](changed-tests-network.md) has the tests that changed.
- [window](window.md): how much bulk data may be in flight, against the tail of a step.
- [bands](bands.md): a large transpose trades with a few peers at a time, so it needs no grants and leaves short queues.
- [spared-leaders](spared-leaders.md): no leader of a step carries a band's slabs; where the rest of a step goes, and why nodes of 192 lost.
- [needless-copies](needless-copies.md): halos were sent twice beside a transpose, which slowed the uneven leg.
- [lockstep](lockstep.md): a transpose that sends one batch in each of the program's steps: built, measured and not adopted.
- [quotas](quotas.md): where a leg on shaped links goes; compressed frames were booked at full length; quotas of slabs, not adopted.
- [even-pace](even-pace.md): a search over the rules of pacing, which dropped bursts; what a bare prototype reaches on the same wire.
- [bursts](bursts.md): where a step's time goes beside a transpose; slabs as their own grants, sent while the program computes.
- [pacing](pacing.md): bulk work fits into a step's waits, and a node sends by the clock.
- [quiet-ranks](quiet-ranks.md): the library's threads and timers keep off a stepping rank's core.
- [fast-links](fast-links.md): where the cores set the pace, every rank sends its own blocks.
- [zero-copy](zero-copy.md): large blocks spliced to their sockets, with the guards as their checksums.
- [compression](compression.md): frames shrink where the link is the limit, and nearly all of the gain is zeroes.
- [huge-pages](huge-pages.md): the passes of a transpose over memory, and why its buffers move to huge pages only slowly.
- [transposes](transposes.md): three routes, slabs that stay in their slots, and staging memory that belongs to the node.
- [families](families.md): the ring and the chain share one conveyor; flat algorithms stay as yardsticks.
- [packages](packages.md): a wheel and a Debian package hold the tree that `make install` makes.
- [partial-collectives](partial-collectives.md): gathers, scatters and scans reuse the relay and the collation.
- [uneven](uneven.md): calls whose counts only the two ends know have one algorithm.
- [neighbourhoods](neighbourhoods.md): they are exchanges of messages, and not plans.
- [persistent-collectives](persistent-collectives.md): each runs in a hidden duplicate of its communicator.
- [kernels](kernels.md): the same bits in any floating-point mode.
- [resilient-loop](resilient-loop.md): the first design, which jumped out of the model; a restore takes an inventory of the copies.
- [commits-and-files](commits-and-files.md): a commit syncs every open file, what that costs, and what a recovery still cannot undo.
- [fencing-files](fencing-files.md): a writer holds a lock that names it, so survivors can tell whether a paused rank may still write.
- [files](files.md): collective I/O goes through leaders to aggregators unless nodes can keep their own data, and never rewrites a hole.
- [least-share](least-share.md): bulk work gets a sixteenth of a rank's time, whatever the steps leave.

## Messages, memory and waiting
- [connections](connections.md): direct and capped, since a relay fails for a third party.
- [forwarding](forwarding.md): beyond the cap, short frames share one connection for each pair of nodes.
- [dense-nodes](dense-nodes.md): on nodes of over 65 ranks, senders share rings.
- [large-tables](large-tables.md): splits, tables and plans among 196,608 ranks.
- [listed-counts](listed-counts.md): a commit at that size needs no counts for all ranks. A restore and pencil columns still miss their aims.
- [few-connections](few-connections.md): long allgathers in chunks, a restore within its aim, and where a commit's and an agree's time goes.
- [few-peers](few-peers.md): the count of peers in the cost, and long reductions and broadcasts in pieces.
- [keepers-at-size](keepers-at-size.md): what a keeper holds and is sent, however large the job.
- [keepers-in-few-rounds](keepers-in-few-rounds.md): a start and a restart in half as many collectives, and their times among 32,768 ranks.
- [changed-tests-size](changed-tests-size.md): the two tests that changed with that.
- [changed-tests-undo](changed-tests-undo.md): the two tests that went with undone fixes.
- [trial-of-few-connections](trial-of-few-connections.md): an independent reading of that found no lost data.
- [largest-job](largest-job.md): the main job on 1,024 nodes of 192, and a deeper ring for 200 Gbit/s.
- [datagrams](datagrams.md): small collectives go by UDP beside the connection, and a lost packet is repaired in a few round trips.
- [channels](channels.md): a frame is kept until it is acknowledged, so a connection is disposable, and cheap.
- [detours](detours.md): a stuck channel goes round its link; the tests that this replaced.
- [six-seconds](six-seconds.md): a large job outlives a stall of 6 s, since the end of a silence is pushed. [changed-tests-agent](changed-tests-agent.md) lists what that changed.
- [routine-runs](routine-runs.md): what a healthy job's agent and heartbeats cost, and what was taken off.
- [stalled-machines](stalled-machines.md): a stall counts against a link only while its node is heard. [changed-tests-calm](changed-tests-calm.md) lists what that changed.
- [calm-paths](calm-paths.md): a busy port, slow answers or waits for a core explain a stall, and repairs have one budget. [changed-tests-channels](changed-tests-channels.md) lists what that changed.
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
- [turns-of-a-crowded-core](turns-of-a-crowded-core.md): with dozens of ranks to a core, timers allow for the queue, and half of all wake-ups go.
- [needless-wake-ups](needless-wake-ups.md): a crowded transpose had not become slower, and needs two fifths less processor time when ranks wake only for work.
- [credit-in-turns](credit-in-turns.md): where ranks queue for cores, a transpose has long slabs, a few leaders, scattered peers and a window that is timed as it runs.
- [one-sleeper](one-sleeper.md): a waiter sleeps by itself on all its sources, and a step on a crowded core costs under half as much.
- [crowded-steps](crowded-steps.md): one node speaks for its host, and halos are not sent twice; slices, binding and the order of code gained nothing.
- [crowded-cores](crowded-cores.md): a sentry polls while its squad naps; placing ranks on cores was not kept.

## Failures
- [membership](membership.md): one agent a node gossips heartbeats within a budget; both designs' figures, and what broke.
- [node-agent](node-agent.md): a third thread beats, and one word in shared memory is both the lease and the saved state.
- [failure-detection](failure-detection.md) and [agreement](agreement.md): the first design, in which every rank probed and voted.
- [joining](joining.md): numbers are set aside for new nodes, and the job's vote gives them out.
- [outages](outages.md): an agreement outlasts the call that had no quorum.
- [quick-votes](quick-votes.md): with no fault, an agree is two-phase commit along a tree.
- [agreement-tree](agreement-tree.md): ushers carry the one protocol along a tree, and a decision refunds its packets.
- [absences](absences.md): the newer calls, held to the same promises.
- [left-out](left-out.md): a rank that has been out of touch asks before it aborts or starts a collective.
- [descriptors](descriptors.md): above the soft limit on open files they need no check before each use.
- [unflushed-output](unflushed-output.md): a hidden runtime is unbuffered, and an abort waits longer for a starved writer.
- [error-path](error-path.md): the report first, then the program's output by steps that may crash, then the launcher.
- [finalizing](finalizing.md): it fails for a lost rank or message, unless the program has recovered.
- [keeper](keeper.md): a parent holds the checkpoints, and starts the model again.
- [trial-of-libfabric](trial-of-libfabric.md): a short independent trial found nothing.
- [deadlocks](deadlocks.md): a wait that is proved never to end fails.
- [moves](moves.md): ranks leave a node that limps or is drained, and can go back.
- [cost-of-faults](cost-of-faults.md): what a commit and each kind of fault cost, and why a thinner copy gains nothing.
- [restarts-on-request](restarts-on-request.md), [late-keepers](late-keepers.md), [same-input](same-input.md) and [two-excuses](two-excuses.md): a restart never changes the answer unseen. [changed-tests-passes](changed-tests-passes.md) lists what that changed.
- [proof-of-recovery](proof-of-recovery.md): the repeated steps are compared with the first time round.
- [resumed-jobs](resumed-jobs.md): that record goes to disk, and a new job is held to it. [blind-spots](blind-spots.md): what is still missed, and what a replay would see. [trial-of-blind-spots](trial-of-blind-spots.md): a second reader on both.
- [gate-by-hand](gate-by-hand.md): calls pass the gate, and wardens hold what a rank has started.
- [gate](gate.md): a timer for each thread holds a rank whose lease has lapsed.
- [output-after-a-commit](output-after-a-commit.md): where a stream stands after a recovery, and what no pass writes again.
- [seeded-set-ups](seeded-set-ups.md): models with faults against plain runs, and [the bugs that were planted](planted-in-set-ups.patch).
- [undo-logs](undo-logs.md): who applies one, and how parallel HDF5 has one. [Refusing its chunks](refusing-parallel-chunks.patch) was not enough.
- [restarts](restarts.md): an unchanged model is started again, after a hook that runs once; MITgcm.
- [files-and-restarts](files-and-restarts.md): a set-up that runs again works on drafts of the files that exist.
- [finding-tests](finding-tests.md): how tests are named and marked, and the builds for contributors.
- [moving-arrays](moving-arrays.md): a checkpoint follows arrays that are swapped or allocated again.
- [last-checkpoint](last-checkpoint.md): the confirmed one reaches the disk before a job ends, and stays there.
- [saving-keepers](saving-keepers.md): a last call in place of SIGKILL, and signals under each of Slurm's trackers.
- [set-ups-and-their-files](set-ups-and-their-files.md): the run's files wait in a store while a set-up runs again.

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
- [batch-systems](batch-systems.md): PBS and LSF start an agent on each node, and are trusted with nothing else.

## The interface
- [interface](interface.md): the C ABI is generated from one table.
- [names](names.md): the code has the field's words, and a script that followed definitions put them there.
- [libfabric](libfabric.md): RDMA carries the bytes of streams that begin as TCP, so the channels stay as they are.
- [libfabric-providers](libfabric-providers.md): nineteen wrong assumptions about Slingshot, EFA and the rest, and a shim that enforces their rules.
- [libfabric-frames](libfabric-frames.md): what a message costs over the `shm` provider, beside MPICH and beside the bare provider.
- [layers](layers.md): crates and the engine's folders import only downwards, and a test holds them to the drawing.
- [transport-interface](transport-interface.md): the fabric is a few traits, and a transport may hold a buffer until an event gives it back.
- [safe-surface](safe-surface.md): regions lend no slices, and a scope that fails always ends.
- [fortran](fortran.md): the bindings are a client of the C ABI, in a library of their own.
- [fortran-buffers](fortran-buffers.md): every binding takes gfortran's descriptors, which show copies and the sizes of numbers.
- [other-compilers](other-compilers.md): the modules as standard Fortran, and C descriptors learnt from samples.
- [mpich-abi](mpich-abi.md): an adapter from the one table, what it costs, and what it cannot translate.
- [exact-sum](exact-sum.md): one long integer, filled by levels, and one allreduce.
- [valgrind](valgrind.md): why a MAC looked unset, and what else memcheck found in real programs.
- [recipes](recipes.md): the conda package built and installed, and the Spack recipe as far as its build.
- [trial-of-restored-tests](trial-of-restored-tests.md): the restored tests, a loosened oracle and five mends, read by a model that wrote none of them.
- [trial-of-sites](trial-of-sites.md): other compilers, MPICH's ABI, the exact sum and valgrind, tried by models that wrote none of them.
- [trial-of-bins-and-valgrind](trial-of-bins-and-valgrind.md): bins, the adapter's arrays and unread handles, tried by a model that wrote none of them.
- [datatypes](datatypes.md): plans see packed bytes, and data is packed as it streams.
- [cheap-guards](cheap-guards.md): a checksum fused with each copy, and the one pass that must stay.
- [long-halos](long-halos.md): the ring against single copy, stores round the cache, and fewer frames between nodes.
- [buffer-pool](buffer-pool.md): one pool of buffers for a node, so that a frame holds 64 KiB however many ranks there are.
- [trial-of-the-short-path](trial-of-the-short-path.md): the pool and the short path of requests, tried by a model that wrote neither.
- [trial-of-bundles](trial-of-bundles.md): bundles, packed blocks and stretched timers, tried by a model that wrote none of them.
- [trial-of-batches](trial-of-batches.md): batches, loans and messages that go with their RTS, tried by a model that wrote none of them.
- [trial-of-bands-and-ushers](trial-of-bands-and-ushers.md): transposes in bands, listed counts and agreement by ushers, tried by a model that wrote none of them.
- [trial-of-the-ledger](trial-of-the-ledger.md): the booking of compressed frames and the takeover alarm, read by a model that wrote neither.
- [request-path](request-path.md): first tests for plain messages, Fortran's buffers and flushes, and what a short halo still costs.
- [trial-of-compression](trial-of-compression.md): compression and huge pages, tried by a model that wrote neither.
- [trial-of-thresholds](trial-of-thresholds.md): waking only for work, read by another; threads that transpose under loss sometimes take ten times as long.
- [trial-of-moves](trial-of-moves.md): draining, tried by a model that wrote none of it. A move could lose a checkpoint.
- [trial-of-the-defaults](trial-of-the-defaults.md): the new paths together while nodes fail, and why most tests had compression off.
- [swap-buffers](swap-buffers.md): buffers that change owners, a shorter path for short messages, and what bounds halos and uneven traffic.
- [bundles](bundles.md): in a neighbourhood call, a node's datagrams for another share a packet.
- [express-path](express-path.md): one record for each peer and each receive, built and left out, and why a batch needs its alarm.
- [halo-bars](halo-bars.md): halos from Fortran and Python, the budgets that tests hold, and the measured cause of each target that is missed.
- [batches](batches.md): the short frames for one peer leave together.
- [credit-by-need](credit-by-need.md): allowances for all the neighbours of a halo, and loans for messages that are wanted out of order.
- [with-the-rts](with-the-rts.md): long messages between nodes, in one write and with no copy.
- [floods](floods.md): many senders to one receiver, with fewer copies, asks and writes.
- [merged-sends](merged-sends.md): TCP merges a long run of blocking sends, and its receiver acknowledges at once.
- [receipts](receipts.md): a busy rank sends long messages with no copy of its own; splicing them lost.
- [trial-of-merged-sends](trial-of-merged-sends.md): a second reader tries merged sends and receipts.
- [trial-of-direct-receives](trial-of-direct-receives.md): the trimmed path of short messages, tried by a model that wrote none of it.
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
- [rare-failures](rare-failures.md): looping the tests under load, and the three bugs behind their rare failures.
- [audit](audit.md): recorded histories, held against the promises.
- [promise-checks](promise-checks.md): the figures of each repeat of the check against the list of promises.
- [trial-of-mixed-faults](trial-of-mixed-faults.md): compression beside every kind of call, and faults during a move, where a lost recruit failed the job.
- [long-runs](long-runs.md): the last runs of the known cases, half a million seeds, the trials of endurance and the fleet's faults, with every miss.
- [closing-cases-and-seeds](closing-cases-and-seeds.md): the known cases, the history, soft-RoCE and 300,000 seeds, of which three are late.
- [loosened-checks](loosened-checks.md): the tests and promises that had been made less strict, and what became of each.
- [ten-seconds](ten-seconds.md): how soon a fault is an error everywhere, on up to 1,000 nodes.
- [endurance](endurance.md): slow ranks, floods, strangers and fuzzing.
- [conformance](conformance.md): MPICH's own tests, why 11 of 642 fail, and eight real programs.
- [tidal](tidal.md): an example whose digest shows something.
- [documentation](documentation.md): the pages' commands are run, on a fresh machine too, and the plot shows losses as it does wins.
- [trials-of-the-worst-bugs](trials-of-the-worst-bugs.md): seven trials, what the mends themselves broke, and the leads.
- [check-of-changed-tests](check-of-changed-tests.md): an independent reading of the tests that changed for [plain programs](changed-tests-plain.md), [set-ups](changed-tests-aside.md), [flushing](changed-tests-flush.md) and [saving](changed-tests-keeping.md).

## Measuring
- [baseline](baseline.md): the first commit that did the main job.
- [speed](speed.md): the bars against the peers, and what the promises cost.
- [bars](bars.md): every speed target, in two rounds; most are missed.
- [final-figures](final-figures.md): every bar on the final code, as held or missed, beside the release and the baseline.
- [fast-paths](fast-paths.md): what the wider interface cost, and how much was won back.
- [bench](bench.md): rival algorithms take turns within one job.
- [cost-of-the-mends](cost-of-the-mends.md): the main job before and after the bugs were mended.
- [control-packets](control-packets.md): how many the busiest node sends a second, on the wire.
- [footprint](footprint.md): memory and start-up, on up to 8,192 ranks.
- [flood](flood.md): 32,767 senders to one rank, in 1.4 MiB and without a storm of dials.
- [forecast](forecast.md): the main job at full size, simulated.
- [real-machines](real-machines.md): speed and faults off the emulator.
- [changed-tests](changed-tests.md): independent verdicts on the tests that changed since the last release.
- [changed-tests-of-batches-and-moves](changed-tests-of-batches-and-moves.md): which tests that changed with batches, compression and moves are as strict, and which are not.
- [changed-tests-of-bundles-and-bands](changed-tests-of-bundles-and-bands.md): the same for the next round of changes, and a trial of its mends.
- [eased-tests](eased-tests.md): the verdict on each test that was eased before the last release.
- [restart-checked](restart-checked.md): a first user of the manual, and the tests that the restart had left with nothing to show.
- [record-at-size](record-at-size.md): a record of 303 jobs with few files, held against each promise.
- [record-after-batches](record-after-batches.md): the latest record, held against each promise: no wrong answer or loss, and a false status after a drain.
- [mixtures](mixtures.md): a seeded mixture of calls on real processes, and the bugs that it finds.
- [core-leftovers](core-leftovers.md), [detector-limits](detector-limits.md) and [unusual-programs](unusual-programs.md): why the remaining known issues are open.
- [cost-of-correctness](cost-of-correctness.md): what the fixes since the last release cost.
- Excusing only failed processes was undone: it failed `MPI_Finalize` after valid recoveries. A member that has left a communicator can still hide its crash.
- [cost-of-receipts-and-shares](cost-of-receipts-and-shares.md): what the mends of plain programs cost a leg and a halo.
