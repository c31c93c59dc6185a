# The record, at size and with few files

A model that wrote none of the code ran this on 9c28e122, on one machine: 303 jobs on the kernel's network, 40 of them with 100 to 648 processes (respawned ones included), 4,165,077 calls and 1001 faults (379 on whole racks).
Nearly all had 48 to 256 open files a rank. Its checker caught a forged result and a forged restore.
It allows 10.3 s for an error. "Held" covers only what its line says, or what its checker tests under that number, which is often part of the promise.

| Promise | Verdict | Evidence |
|---|---|---|
| P1: A collective that returns success gives every process the exact reference result. ... | held | record: 730,338 checks in 291 jobs |
| P2: Reductions follow one tree in rank order, so for a given number ... | held | record: 205,154 checks in 255 jobs; against the checker's own tree |
| P3: Reduce, allreduce and reduce-scatter give the same bits, rank r's scan is ... | held | record: 205,154 checks in 255 jobs |
| P4: Lower ranks are the left operand, so a user's operation need not ... | held | record: 25,694 checks in 196 jobs |
| P5: Arithmetic is IEEE 754, to nearest, with subnormals, whatever mode the caller ... | held | record: 23,470 checks in 197 jobs |
| P6: A NaN result is the canonical one, MIN and MAX hide no ... | held | record: 24,023 checks in 192 jobs |
| P7: Ranks that disagree on the collective, root, operation, type, size, grid, graph ... | held | record: 28,606 checks in 95 jobs |
| P8: A wrong count for one pair in alltoallv, alltoallw, gatherv or scatterv ... | held | record: 12,028 checks in 85 jobs |
| P9: No rank is dropped with uneven nodes or counts that are no ... | held | record: 730,338 checks in 291 jobs |
| P10: Messages between two processes arrive exactly once, unmodified, in send order; but ... | held | record: 344,338 checks in 267 jobs |
| P11: If one end fails, the other sees a prefix without gaps, and ... | held | record: 27,505 checks in 90 jobs; no gap before a failed receive |
| P12: Confirmed data is never lost: a completed send reaches a living receiver, ... | held | one job: sends and then MPI_Finalize, with receivers 15 s late and 48 files |
| P13: Every byte on the network is checksummed end to end, and damage ... | held | one job with two corrupt faults of 20 frames each, and 48 files |
| P14: A damaged frame, a reset connection, or a stuck flow where a ... | held | record: 12,465 checks in 8 jobs |
| P15: Unasked-for messages take at most 8 MiB a communicator (192 bytes more ... | held | record: 120,486 checks in 206 jobs; order and completion of floods to one rank; not memory |
| P16: A standard send of up to 64 KiB completes without a receive, ... | not checked |  |
| P17: MPI_Cancel takes back an unmatched, unfinished send and any other is delivered, ... | not checked |  |
| P18: Killing, pausing, cutting off or restarting a node may cost time but ... | held | record: 4,105,641 checks in 303 jobs |
| P19: After a crash, exit or kill, every survivor in an affected collective ... | held | record: 30,250 checks in 133 jobs |
| P20: The same holds after a rank or node pauses. ... | held | record: 13,466 checks in 106 jobs |
| P21: The same holds after a loss of power, a node that is ... | held | record: 25,194 checks in 164 jobs |
| P22: A broken link with no way round, even one that passes some ... | not checked |  |
| P23: The 10 s hold for a rank that finalizes or frees the ... | held | record: 11,033 checks in 90 jobs |
| P24: The 10 s hold for several faults at once or in a ... | held | a kill, pause or cut inside another fault, and ragged cuts; the time counts from the last fault |
| P25: The 10 s hold with default settings, on up to 1,000 nodes, ... | held | record: 71,412 checks in 232 jobs; up to 141 nodes |
| P26: The 10 s hold for the calls that make a group; but ... | held | record: 4,482 checks in 92 jobs |
| P27: No collective succeeds anywhere unless every member entered it, a broadcast's root ... | held | record: 102,499 checks in 189 jobs |
| P28: A rank that got the result of a call that failed elsewhere ... | held | record: 4,685 checks in 114 jobs |
| P29: No fault, no error: not on a link that is slow, full ... | held | record: 772,078 checks in 270 jobs; the only false errors were those of P90 |
| P30: A pause of a second or two only delays the answer, and ... | held | record: 63,372 checks in 18 jobs |
| P31: Silence evicts nobody: a deaf node or a healed minority cannot push ... | held | record: 3,863 checks in 211 jobs |
| P32: A failed rank stays failed: if it wakes it gets errors, nothing ... | held | record: 882 checks in 102 jobs |
| P33: A node restarted with its old address, index and secret, with an ... | held | record: 109 checks in 37 jobs |
| P34: An error names the call, the cause, and the culprit's rank and ... | held | record: 41,977 checks in 233 jobs |
| P35: Groups that have no failed member carry on. ... | held | record: 305,843 checks in 31 jobs |
| P36: The group refuses collectives until it is rebuilt: at once on a ... | held | record: 9,370 checks in 114 jobs |
| P37: One rank's invalid argument to a collective closes the group, and an ... | held | record: 13,135 checks in 90 jobs |
| P38: Nothing hangs for ever, and no wait outlasts a peer that has ... | held | record: 3,862,862 checks in 303 jobs |
| P39: Data of an old group, or of another job, never reaches a ... | held | record: 4,105,641 checks in 303 jobs |
| P40: Once a call has returned, with or without an error, its buffers ... | held | record: 12,254 checks in 282 jobs |
| P41: Point to point between live members goes on until somebody revokes, and ... | broke | search_misses_the_way_round_two_racks: messages between live ranks fail. No rank's death, pause or cut failed a pair of others |
| P42: Free, revoke, agree and shrink are never refused, and free waits for ... | held | record: 280,491 checks in 268 jobs |
| P43: Shrink and rebuild give all who go on the same group, also ... | held | record: 61,975 checks in 303 jobs |
| P44: Agree gives every survivor the same flag, the AND of theirs, and ... | held | record: 83,438 checks in 199 jobs |
| P45: After a partition at most one side goes on, the same for ... | held | record: 61,268 checks in 303 jobs |
| P46: The survivors can go on; but promises.md needs a majority of the ... | held | record: 180 checks in 180 jobs |
| P47: Agree, shrink and rebuild return within 30 s of the last survivor's ... | held | record: 763,088 checks in 199 jobs |
| P48: They leave out no rank that runs and can be reached, even ... | held | record: 3,863 checks in 211 jobs |
| P49: Only an authenticated word from a process's node or launcher confirms its ... | not checked |  |
| P50: A spare that a rebuild takes returns from MPI_Init in that group ... | held | record: 106 checks in 47 jobs |
| P51: A rank that keeps a collective, agree, shrink or rebuild waiting is ... | not checked |  |
| P52: A fault holds up MPI_Finalize no longer than a collective. ... | held | record: 12,300 checks in 284 jobs |
| P53: Under the default handler an error ends the job on every node, ... | held | record: 19 checks in 19 jobs |
| P54: Nothing is left behind, as a process or in /dev/shm. ... | held | record: 303 checks in 303 jobs |
| P55: Until MPI_Init has returned, a lost rank or machine ends the job ... | held | one job with a rank killed before MPI_Init |
| P56: Only the job's own processes can join it, map its memory or ... | not checked |  |
| P57: 32,768 processes on 512 nodes take 1,500 steps a second beside a ... | not checked |  |
| P58: Shoal keeps to 4 MiB of private memory a rank, 256 MiB ... | broke | in the list's strict reading only: sockets kept to half the hard limit, but all descriptors came to 42 of 48, and 133 of 256, of which 4 are the program's. Threads were 3. Memory and packets were not judged |
| P59: C, C++, Fortran and Python programs run unchanged under shoal run, Slurm ... | not checked |  |
| P60: shoal status, the report and shoal doctor name the culprit, and no ... | held | the same job as P154 |
| P61: Only what MPI requires to match is compared: persistent collectives match in ... | not checked |  |
| P62: A user's operation runs only on a thread that waits or tests ... | not checked |  |
| P63: A neighbourhood collective waits for neighbours only, and a failed neighbour, invalid ... | held | record: 19,942 checks in 162 jobs |
| P64: If making a communicator or window fails for some members only, the ... | not checked |  |
| P65: A persistent collective and its communicator share their fate, both ways. ... | not checked |  |
| P66: Messages between live ranks and idle spares have no deadline unless SHOAL_MESSAGE_DEADLINE ... | held | agree waited 11 s for ranks that computed, and messages 15 s |
| P67: With SHOAL_TIMEOUTS=off, only confirmed deaths are failures. ... | held | one job with a pause of 13 s |
| P68: Failures and revocations have the documented classes, get_failed lists the failed and ... | held | record: 16,951 checks in 138 jobs |
| P69: Whoever one communicator leaves out has failed in all of them. ... | not checked |  |
| P70: On an intercommunicator, agree gives the remote group's AND, shrink fails if ... | not checked |  |
| P71: Rebuilds at the same time get different spares, and idle spares exit ... | held | record: 303 checks in 303 jobs |
| P72: A lock on a window excludes and starves nobody, a lock or ... | held | record: 181,702 checks in 161 jobs |
| P73: All Cartesian and graph calls work, and never reorder ranks. ... | held | record: 39,933 checks in 162 jobs |
| P74: An abort, fatal error, crash, SIGINT, SIGTERM, SIGHUP, SIGQUIT or SIGXCPU writes ... | not checked |  |
| P75: A failed job has its first cause's status and never 0 (the ... | held | record: 19 checks in 19 jobs |
| P76: A signal to shoal run reaches each rank once, one that the ... | not checked |  |
| P77: After start-up the loss of any machine, machine 0 too, ends nothing ... | held | record: 180 checks in 180 jobs |
| P78: Data moves off a failed rail after about 3 s, with a ... | not checked |  |
| P79: Only the job's owner can ask for its status, that key can ... | not checked |  |
| P80: What Shoal cannot do is refused clearly: an unsupported call, a bad ... | not checked |  |
| P81: Every Fortran binding takes sections with gaps, in nonblocking, persistent and partitioned ... | not checked |  |
| P82: A write, sync or close that succeeds has all its data in ... | held | record: 87,697 checks in 170 jobs |
| P83: A fault in a window's epoch is an error within 10 s ... | held | record: 370,745 checks in 161 jobs |
| P84: Start-up fails, with one error that gives both values, if processes differ ... | held | one job with another SHOAL_DSCP |
| P85: Ranks that wait for each other in calls that make a communicator, ... | not checked |  |
| P86: A collective, agree, shrink, rebuild, fence or start on a null or ... | not checked |  |
| P87: If a program changes the buffer of a pending send or collective, ... | not checked |  |
| P88: A process that exits with requests pending moves them onto copies first, ... | not checked |  |
| P89: An error is not held back: MPI_Waitall returns a second after a ... | not checked |  |
| P90: A broken link or rail between two nodes that both reach a ... | broke | search_misses_the_way_round_two_racks, relay_with_few_files_fails_a_link_with_a_way_round. The other links with a way round gave no error |
| P91: A detour starts in about 3 s with a warning that names ... | held | the warning and the line for the way back were seen; their timing was not judged |
| P92: A relay need not be in the communicator, relays while it computes, ... | broke | search_misses_the_way_round_two_racks: a relay that works is never found |
| P93: A node that can exchange data with nobody is cut off even ... | held | record: 2,502 checks in 26 jobs |
| P94: With a link that no path avoids, errors name both ends and ... | not checked |  |
| P95: An outage in which no side has a majority evicts nobody, as ... | broke | healed_outage_fails_a_machine_that_lost_its_ranks. No outage evicted anybody |
| P96: Without a quorum, agree, shrink and rebuild return MPIX_ERR_NO_QUORUM within 30 s ... | held | record: 2,592 checks in 46 jobs |
| P97: A cut-off rank fails only once it learns that a majority has ... | held | no rank was left out unless a fault had hit it, and after each outage the job finished |
| P98: Ranks whose death is confirmed by their node, shoal run or a ... | not checked |  |
| P99: Programs written for Open MPI's ULFM find mpi-ext.h, mpi_ext, mpi_f08_ext and the ... | not checked |  |
| P100: Status 0, and success from MPI_Finalize, mean that every rank finished or ... | held | record: 980 checks in 168 jobs |
| P101: They also mean that no confirmed message was dropped: a lost completed ... | not checked |  |
| P102: A job in which MPI_Finalize fails for a rank that was not ... | held | record: 11 checks in 11 jobs |
| P103: Under shoal run and mpiexec, a job that recovers and finishes has ... | broke | healed_outage_fails_a_machine_that_lost_its_ranks |
| P104: MPI_Finalize and MPI_Comm_disconnect return only once every matched request is complete, freed ... | not checked |  |
| P105: The first error of a buffered send is returned by the next ... | not checked |  |
| P106: A model in MPIX_Run_resilient, in C, Fortran, Python or Rust, outlives lost ... | held | record: 104 checks in 104 jobs |
| P107: The loop waits out an outage of the network and ends on ... | held | record: 104 checks in 104 jobs |
| P108: MPIX_Checkpoint_protect restores an array from the checkpoint, or with none to what ... | held | record: 14,129 checks in 104 jobs |
| P109: After a fault the pass's requests, communicators, windows and files are freed, ... | held | record: 209 checks in 87 jobs |
| P110: A program that has asked for codes gets the error and no ... | held | the loop ran with codes, and no failed pass spoiled a restore |
| P111: The loop refuses a program that has used MPI_COMM_WORLD and a second ... | not checked |  |
| P112: The loop fails, and neither hangs nor succeeds, if spares run out ... | not checked |  |
| P113: A confirmed checkpoint survives the loss of any one node, or one ... | held | record: 313 checks in 104 jobs |
| P114: A restore gives every rank the same checkpoint, whole and checked, or ... | held | record: 14,129 checks in 104 jobs |
| P115: A recovery prints which checkpoint it took, and never goes back beyond ... | held | record: 5 checks in 4 jobs |
| P116: A recovery makes the lost copies again in the background, so the ... | held | record: 313 checks in 104 jobs |
| P117: A checkpoint has every one-sided access from before its commit, and none ... | not checked |  |
| P118: A commit stops the program for one copy in memory and sends ... | not checked |  |
| P119: With SHOAL_CHECKPOINT_DIR, the first commit and one in each interval are written ... | held | record: 43 checks in 43 jobs |
| P120: If a rank and its partner are both lost, all ranks go ... | held | record: 5 checks in 4 jobs |
| P121: A new job that finds a checkpoint goes on from it with ... | held | 6 whole jobs were killed and resumed; refusals were not tried |
| P122: A damaged file, or one missing from a confirmed checkpoint, fails the ... | not checked |  |
| P123: A spare replaces only a process with the same executable, arguments and ... | not checked |  |
| P124: Spares that a rebuild took go on even if every old member ... | not checked |  |
| P125: With a join directory, a new or repaired node can join a ... | held | record: 104 checks in 104 jobs |
| P126: A node that comes back with an old or empty disk catches ... | held | record: 104 checks in 104 jobs |
| P127: A minority admits nobody, and the loss of a sponsor, coordinator or ... | not checked |  |
| P128: A newcomer with another build, program or arguments, or more processes than ... | not checked |  |
| P129: With too few spares in a job that is open to new ... | not checked |  |
| P130: All of MPI-IO but MPI_Register_datarep works in C and Fortran: views, both ... | held | record: 87,697 checks in 170 jobs |
| P131: Sync and close return only once the data would survive a loss ... | not checked |  |
| P132: Lost output never ends in status 0: an unhandled error on a ... | not checked |  |
| P133: A slow disk is no fault, a file stays usable after a ... | held | record: 88,243 checks in 170 jobs |
| P134: A left-out rank cannot spoil the survivors' files: out of touch with ... | not checked |  |
| P135: Writing one file from several machines on NFS, SMB, AFS, 9P, FUSE ... | not checked |  |
| P136: Every one-sided call works in C and Fortran, on all four kinds ... | held | record: 210,185 checks in 161 jobs |
| P137: After a fault, or a revocation of its communicator, a window fails ... | held | record: 263 checks in 19 jobs |
| P138: MPI_Win_free is never refused, nobody touches the rank's memory afterwards, and whoever ... | held | every MPI_Win_free returned in time, and a failed window's memory stayed untouched |
| P139: Every promise for TCP holds over libfabric, no transfer touches a program's ... | not checked |  |
| P140: auto takes RDMA only if every process passes its check, and falls ... | not checked |  |
| P141: If RDMA fails between two nodes while IP works, data goes by ... | not checked |  |
| P142: Shoal exports all 664 functions of the standard ABI and implements the ... | not checked |  |
| P143: The libraries and models that the pages name, such as HDF5, NetCDF, ... | not checked |  |
| P144: mpif.h, use mpi and use mpi_f08 have every call, with PMPI_ twins ... | not checked |  |
| P145: A Fortran buffer that gfortran passes wrongly, or whose kind differs from ... | not checked |  |
| P146: mpi4py built with Shoal's mpicc passes its own tests, and outlives a ... | not checked |  |
| P147: Safe Rust cannot race on the buffers of pending calls, the typed ... | not checked |  |
| P148: shoal run emulates layouts, latency, bandwidth, loss and faults without privileges, kills ... | held | emulated cuts, pauses, kills and damage only |
| P149: With --machines, machines may start in any order, missing ones are named ... | not checked |  |
| P150: mpiexec takes the documented options of Open MPI and MPICH, binds ranks ... | not checked |  |
| P151: Jobs start under srun --mpi=pmi2 and --mpi=pmix, with the same bits for ... | not checked |  |
| P152: Under examples/slurm/job.sbatch, survivors go on, a job is COMPLETED only if all ... | not checked |  |
| P153: Jobs start, and survivors go on, under Hydra with -disable-auto-cleanup and Open ... | not checked |  |
| P154: shoal status, with no preparation and under any launcher, gives in one ... | held | one job with a stopped node and 48 files |
| P155: A failed job's report gives the culprit's last calls, where the others ... | not checked |  |
| P156: shoal doctor checks a machine, its settings, interfaces and transport against a ... | not checked |  |
| P157: After shoal suspend-timeouts TIME on any of the job's machines, silence is ... | not checked |  |
| P158: A program that follows the user docs of a release, so far ... | not checked |  |
| P159: A checkpoint that a user stored opens whole in every later release; ... | not checked |  |
| P160: A movable folder, a wheel, a Debian package and a git URL ... | not checked |  |
| P161: The commands of the README and the pages work as written, with ... | not checked |  |
| P162: Callers without the secret cannot keep a machine from the rendezvous, even ... | not checked |  |
| P163: A limit of 1,024 open files serves any number of peers, and ... | held | no job failed for lack of files on a whole network, at 48 to 256. Closing Shoal's descriptors was not tried |
| P164: Memory keeps to its smaller bounds (under 1 MiB of address space ... | not checked |  |
| P165: Ranks of a node exchange through shared memory and leaders carry its ... | not checked |  |
| P166: A nonblocking collective advances while the program steps or computes, with no ... | not checked |  |

In two jobs of 240 ranks, calls succeeded only after 13.7 and 17.6 s, just after a recovery (seeds 1413 and 1419, at loads of 280 and 89). That was not traced, and is not counted against P38.
