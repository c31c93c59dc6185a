# The record, at commit 442b5da0

A model that wrote none of the code made the loads and the checker. The checker catches 19 kinds of forged record.

254 jobs of 3 to 18 processes ran the installed programs on the kernel's network, with 1,610,263 recorded calls and 1,530 faults.
They have threads, the resilient loop, the default handler, several open agreements, windows, files, and programs that go on without revoking.
Of the 166 promises, 158 held, 4 broke and 4 were not checked. The four broke in one job, which met [a known issue](bugs/freeing_after_an_agree_without_quorum_fails_all.md).

**"Held" covers only what was tried, which is often part of the promise.** A probe is one or a few short jobs, and alone is weak evidence.
Time limits have at least 1.5 s of slack, and the manual's exceptions are excused. The machine's load was several hundred. No job had added delay, RDMA or a real loss of power.
The finds of other trials are not counted here.

At 1f84aeeb the same checker judged 1,796 jobs, with 11.35 million calls and 10,740 faults. That trial found the same bug, and two of ranks that were left out.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | held | Record: 521,293 checks in 215 jobs |
| P2 | held | Record: 278,569 checks in 143 jobs |
| P3 | held | Record: 270,661 checks in 143 jobs |
| P4 | held | Record: 7,623 checks in 100 jobs |
| P5 | held | Record: 7,623 checks in 100 jobs |
| P6 | held | Record: 7,331 checks in 91 jobs |
| P7 | held | Record: 1,098 checks in 46 jobs |
| P8 | held | Record: 41 checks in 26 jobs |
| P9 | held | Record: 316,597 checks in 157 jobs |
| P10 | held | Record: 373,725 checks in 102 jobs |
| P11 | held | Record: 326,911 checks in 102 jobs |
| P12 | held | Record: 178 checks in 4 jobs |
| P13 | held | Record: 32 checks in 32 jobs. Probe `damage` held: flipped bits, resets and stuck flows (--fault) give exact sums |
| P14 | held | Record: 14 checks in 7 jobs. Probe `damage` held: flipped bits, resets and stuck flows (--fault) give exact sums |
| P15 | held | Probe `flood` held: 60 MB of early messages, taken last first, grow the receiver by under 10 MiB |
| P16 | held | Record: 372 checks in 28 jobs |
| P17 | held | Record: 1,603 checks in 54 jobs |
| P18 | held | Record: 1,204,734 checks in 254 jobs |
| P19 | held | Record: 3,554 checks in 54 jobs |
| P20 | held | Record: 1,271 checks in 38 jobs |
| P21 | held | Record: 3,229 checks in 84 jobs |
| P22 | held | Probe `futile` held: TCP blocked between two halves: errors in time, all are kept, the fifth shrink fails |
| P23 | held | Probe `absent` held: a member frees the group, or finalizes |
| P24 | held | Record: 8,079 checks in 98 jobs |
| P25 | held | Probe `many_nodes` held: on 128 emulated nodes only, one of which is paused, all others have the error in time |
| P26 | held | Record: 399 checks in 48 jobs |
| P27 | held | Record: 41,499 checks in 133 jobs |
| P28 | held | Record: 324 checks in 29 jobs |
| P29 | held | Record: 402,447 checks in 254 jobs |
| P30 | held | Record: 120,363 checks in 37 jobs |
| P31 | held | Record: 400 checks in 86 jobs |
| P32 | held | Record: 134 checks in 47 jobs. Probe `left_out_rank_truncates_the_result` held |
| P33 | held | Record: 15 checks in 15 jobs |
| P34 | held | Record: 2,470 checks in 121 jobs. Probe `left_out_ranks_commit_blames_a_descriptor` held |
| P35 | held | Record: 176,112 checks in 77 jobs |
| P36 | held | Record: 1,951 checks in 64 jobs |
| P37 | held | Record: 1,898 checks in 50 jobs |
| P38 | held | Record: 1,226,195 checks in 254 jobs |
| P39 | held | Record: 633,677 checks in 191 jobs |
| P40 | held | Record: 1,076 checks in 175 jobs |
| P41 | held | Record: 126,897 checks in 42 jobs |
| P42 | held | Record: 42,718 checks in 126 jobs |
| P43 | held | Record: 1,201 checks in 133 jobs |
| P44 | held | Record: 19,463 checks in 133 jobs |
| P45 | held | Record: 1,257 checks in 189 jobs |
| P46 | **broke** | Record: 49,588 checks in 161 jobs, broken in 1 (seeds 52) |
| P47 | held | Record: 120,944 checks in 170 jobs |
| P48 | held | Record: 400 checks in 86 jobs |
| P49 | held | Probe `firewall` held: a minority whose connections a firewall resets does not go on |
| P50 | held | Record: 462 checks in 133 jobs |
| P51 | held | Probe `deadline` held: a late rank is named, the barrier fails at SHOAL_DEADLINE=66s, nobody is left out |
| P52 | held | Record: 830 checks in 131 jobs |
| P53 | held | Record: 113,123 checks in 24 jobs |
| P54 | held | Record: 254 checks in 254 jobs |
| P55 | held | Probe `early` held: a rank killed before MPI_Init ends the job with 137 |
| P56 | held | Probe `strangers` held: random bytes and idle callers on the job's own ports and rendezvous, in a private namespace |
| P57 | not checked | Needs 512 real nodes. The transpose beside steps was checked for its results, not its speed |
| P58 | held | Probe `budget` held: 3 threads and under 4 MiB of private memory, on 6 ranks only |
| P59 | held | Probe `fortran` held: the three bindings mixed, with nonblocking sections, also under -fdefault-real-8. Probe `launchers` held: the same bits under Hydra and Open MPI's mpirun, and survivors go on under both. Probe `python` held: examples/python/ring.py ends on the same bits after losing a node. Not mpi4py's own tests |
| P60 | held | Probe `status` held: status names a stopped rank, and tells another user nothing |
| P61 | held | Record: 3,697 checks in 93 jobs |
| P62 | held | Record: 7,623 checks in 100 jobs |
| P63 | held | Record: 2,323 checks in 51 jobs |
| P64 | held | Record: 399 checks in 48 jobs |
| P65 | held | Record: 1,627 checks in 50 jobs |
| P66 | held | Probe `computes` held: a receive, an agree and MPI_Finalize wait 12 to 15 s for a busy rank |
| P67 | held | Probe `no_timeouts` held: a pause of 14 s is no failure with SHOAL_TIMEOUTS=off |
| P68 | **broke** | Record: 2,149 checks in 87 jobs, broken in 1 (seeds 52) |
| P69 | held | Probe `held_back` held: with one peer dead, MPI_Waitall and MPI_Sendrecv fail at once, a failed detach detaches, and a second communicator lists the rank |
| P70 | held | Record: 1,961 checks in 54 jobs |
| P71 | held | Record: 678 checks in 165 jobs |
| P72 | held | Record: 3,752 checks in 94 jobs |
| P73 | held | Record: 2,323 checks in 51 jobs |
| P74 | held | Record: 107 checks in 20 jobs |
| P75 | held | Record: 95 checks in 30 jobs |
| P76 | held | Probe `signals` held: SIGUSR1 to the launcher reaches each rank once, and ends nothing |
| P77 | held | Record: 671 checks in 127 jobs |
| P78 | held | Probe `rails` held: one of two interfaces goes down for 8 s: exact sums, a warning, no error |
| P79 | held | Probe `status` held: status names a stopped rank, and tells another user nothing |
| P80 | held | Probe `refusals` held: an unsupported call, a bad value and an unknown setting |
| P81 | held | Probe `fortran` held: the three bindings mixed, with nonblocking sections, also under -fdefault-real-8 |
| P82 | held | Record: 26,447 checks in 130 jobs |
| P83 | held | Record: 55,898 checks in 98 jobs |
| P84 | held | Probe `unequal` held: one rank's SHOAL_DSCP, SHOAL_TIMEOUTS, SHOAL_TRANSPORT or SHOAL_VACANCIES differs |
| P85 | held | Probe `crossed` held: MPI_Comm_create_group with different tags fails in time |
| P86 | held | Probe `null` held: a barrier on MPI_COMM_NULL ends the job under MPI_ERRORS_RETURN |
| P87 | held | Probe `changed` held: a changed pending send or sum gives the original or an error |
| P88 | held | Probe `exits` held: an exit handler overwrites the buffer of a pending send |
| P89 | held | Record: 8 checks in 2 jobs. Probe `held_back` held: with one peer dead, MPI_Waitall and MPI_Sendrecv fail at once, a failed detach detaches, and a second communicator lists the rank |
| P90 | held | Record: 19,439 checks in 19 jobs |
| P91 | held | Record: 3 checks in 3 jobs |
| P92 | held | Record: 3 checks in 3 jobs |
| P93 | held | Record: 18 checks in 8 jobs |
| P94 | held | Probe `futile` held: TCP blocked between two halves: errors in time, all are kept, the fifth shrink fails |
| P95 | **broke** | Record: 19 checks in 18 jobs, broken in 1 (seeds 52). Probe `freeing_after_an_agree_without_quorum_fails_all` broke |
| P96 | held | Record: 732 checks in 44 jobs |
| P97 | **broke** | Record: 96 checks in 95 jobs, broken in 1 (seeds 52). Probe `freeing_after_an_agree_without_quorum_fails_all` broke |
| P98 | held | Record: 216 checks in 60 jobs |
| P99 | held | Probe `outsider` held: mpi-ext.h, the older calls, and create_group beside a dead outsider |
| P100 | held | Record: 924 checks in 193 jobs |
| P101 | held | Record: 178 checks in 4 jobs |
| P102 | held | Record: 41 checks in 41 jobs |
| P103 | held | Record: 1,147 checks in 159 jobs |
| P104 | held | Probe `freed` held: freed sends and receives of 4 MB are complete after MPI_Finalize |
| P105 | held | Probe `held_back` held: with one peer dead, MPI_Waitall and MPI_Sendrecv fail at once, a failed detach detaches, and a second communicator lists the rank |
| P106 | held | Record: 45,338 checks in 58 jobs. Probe `left_out_rank_truncates_the_result` held. Probe `manual` unstaged: recovery.md's commands for waves.f90 give the same output with a fault. Not `make demo` |
| P107 | held | Record: 193 checks in 39 jobs |
| P108 | held | Record: 2,196 checks in 58 jobs |
| P109 | held | Record: 2,196 checks in 58 jobs |
| P110 | held | Record: 247 checks in 37 jobs. Probe `left_out_ranks_commit_blames_a_descriptor` held |
| P111 | held | Probe `loop_rules` held: a used world, a second loop, an unreceived message and a pass's own error each fail the job |
| P112 | held | Record: 2 checks in 2 jobs. Probe `loop_rules` held: a used world, a second loop, an unreceived message and a pass's own error each fail the job |
| P113 | held | Record: 1,774 checks in 42 jobs |
| P114 | held | Record: 4,392 checks in 58 jobs |
| P115 | held | Record: 1,839 checks in 42 jobs |
| P116 | held | Record: 1,235 checks in 13 jobs |
| P117 | held | Record: 1,539 checks in 31 jobs |
| P118 | held | Probe `loop_memory` held: a rank with 4 MiB protected grows by four times that, and under 6 MiB more |
| P119 | held | Record: 25 checks in 21 jobs |
| P120 | held | Record: 65 checks in 6 jobs. Probe `both_lost` held: with two nodes of three lost, all go back to the disk's checkpoint and say so, and with none the loop fails |
| P121 | held | Record: 4 checks in 4 jobs. Probe `stored` held: resuming on another layout works; without the setting, with other arguments or ranks, or a damaged or missing file it fails |
| P122 | held | Probe `stored` held: resuming on another layout works; without the setting, with other arguments or ranks, or a damaged or missing file it fails |
| P123 | held | Probe `other_spare` held: a spare with other arguments is refused, and a shrink works |
| P124 | held | Probe `orphan` held: a spare goes on when all old members die as the rebuild returns |
| P125 | held | Record: 12 checks in 12 jobs |
| P126 | held | Record: 7,241 checks in 13 jobs |
| P127 | held | Record: 6 checks in 6 jobs |
| P128 | held | Probe `newcomers` held: a newcomer with other arguments or too many processes is refused |
| P129 | held | Record: 5 checks in 5 jobs |
| P130 | held | Record: 7,116 checks in 83 jobs |
| P131 | held | Probe `syncs` held: a close calls fsync or fdatasync (strace); no power was cut |
| P132 | held | Probe `full_disk` held: an ignored write to a full disk is printed, and fails the job |
| P133 | held | Record: 3,111 checks in 101 jobs |
| P134 | held | Record: 3,631 checks in 100 jobs |
| P135 | held | Probe `local_locks_let_machines_overwrite_each_other` held |
| P136 | held | Record: 50,096 checks in 98 jobs |
| P137 | held | Record: 121 checks in 18 jobs |
| P138 | held | Record: 7,805 checks in 98 jobs |
| P139 | held | Probe `fabric` held: libfabric's tcp provider gives the same bits; with no adapter `ofi` fails and `auto` takes TCP. No RDMA |
| P140 | held | Probe `fabric` held: libfabric's tcp provider gives the same bits; with no adapter `ofi` fails and `auto` takes TCP. No RDMA |
| P141 | held | Probe `slow_link_costs_rdma_for_good` held |
| P142 | held | Probe `exports` held: the library exports 664 MPI_ functions or more |
| P143 | not checked | The named libraries take too long to build |
| P144 | held | Probe `fortran` held: the three bindings mixed, with nonblocking sections, also under -fdefault-real-8 |
| P145 | held | Probe `fortran` held: the three bindings mixed, with nonblocking sections, also under -fdefault-real-8 |
| P146 | held | Probe `python` held: examples/python/ring.py ends on the same bits after losing a node. Not mpi4py's own tests |
| P147 | not checked | Needs a Rust build of Shoal |
| P148 | held | Probe `leftovers` held: a daemon left running, or output that cannot be written, fails the job |
| P149 | held | Probe `machines` held: a missing machine gives status 2, and a used name is refused |
| P150 | held | Probe `options` held: mpiexec warns of --mca and refuses an unknown flag |
| P151 | held | Probe `slurm` held: the same bits under srun with pmi2 and pmix, block and cyclic |
| P152 | held | Probe `batch_job_completes_without_a_lost_nodes_result` held |
| P153 | held | Probe `launchers` held: the same bits under Hydra and Open MPI's mpirun, and survivors go on under both |
| P154 | held | Probe `status` held: status names a stopped rank, and tells another user nothing |
| P155 | held | Probe `reports` held: --report and --trace are written after a lost rank |
| P156 | held | Probe `doctor` held: doctor passes this machine, and names a bad setting |
| P157 | held | Probe `suspended` held: a pause of 14 s is no failure after suspend-timeouts |
| P158 | held | Probe `old_binary` held: a binary built with release 0.1.0 recovers on this library |
| P159 | held | Probe `stored_checkpoint_resumes` held |
| P160 | held | Probe `moved` held: a copy of the folder builds and runs a program with its own library. No packages |
| P161 | not checked | Probe `manual` unstaged: recovery.md's commands for waves.f90 give the same output with a fault. Not `make demo` |
| P162 | held | Probe `strangers` held: random bytes and idle callers on the job's own ports and rendezvous, in a private namespace |
| P163 | held | Probe `few_files` held: all pairs of 40 nodes exchange with 64 open files |
| P164 | held | Probe `idle` held: an idle communicator takes under 1 MiB of address space |
| P165 | held | Probe `explain` held: `shoal explain` lists the cheapest algorithm first. What runs was not observed |
| P166 | held | Probe `overlap` held: a sum of 4 MB is complete at the first test after a sleep |
