# The record, at commit f18eb03a

A model that wrote none of the code ran and judged this.

2,133 jobs with faults drawn at random, 36.1 million recorded calls and 4,604 faults, and 95 directed checks. All ran the installed programs, unchanged.
Of the 166 promises, 159 held, 2 broke and 5 were not checked.

| Load | Jobs | Calls | Faults |
|---|--:|--:|--:|
| New: on 1 to 3 threads, 256 jobs that go on without revoking (numbered messages of many kinds, locks, epochs, files), and 405 with up to four open agreements and new communicators | 661 | 34,753,895 | 1537 |
| Racks: the default handler (61), the loop (36), and recovery by hand (48) | 145 | 848,905 | 298 |
| The resilient loop with 38 kinds of exchange, threads, respawns, joins and the disk, against a replay | 45 | 425,663 | 506 |
| An earlier record, with faults aimed at calls | 30 | 74,120 | 302 |
| New: short jobs with signals timed into their start, steps, recoveries and end. Their files and status are compared with a run without faults | 1,252 | | 1,961 |

The first four ran on hosts in private network namespaces, with kills, pauses, cuts, outages, resets and reboots. Each process logged its calls, and a checker set the logs beside each other and the faults.
It allows 10.3 s for an error (10.5 and 11.5 in the third and fourth loads). The new checker caught a forged message, ticket, write and agreement.
Its other alarms were judged to be stated limits, known issues or the checkers' own mistakes; two launchers that outlasted a cut at the job's end were not traced.

**"Held" covers only what was tried, which is often part of the promise.** A directed check is a script of one or a few jobs, run once. The finds of other trials are not counted here.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | held | record: 3,094,017 checks in 605 jobs |
| P2 | held | record: 34,839 checks in 149 jobs; the checker's own tree |
| P3 | held | record: 34,839 checks in 149 jobs |
| P4 | held | record: 3,766 checks in 109 jobs |
| P5 | held | record: 4,011 checks in 109 jobs |
| P6 | held | record: 3,869 checks in 110 jobs |
| P7 | held | record: 2,587 checks in 30 jobs |
| P8 | held | record: 1,317 checks in 29 jobs |
| P9 | held | record: 160,860 checks in 174 jobs |
| P10 | held | record: 8,525,221 checks in 386 jobs |
| P11 | held | record: 8,448,826 checks in 260 jobs; no gap in any stream |
| P12 | held | record: 48,430 checks in 227 jobs; no lost send where both ends finalized with success |
| P13 | held | 1 directed; flipped bits |
| P14 | held | record: 13,365 checks in 4 jobs; 1 directed |
| P15 | held | record: 28,706 checks in 113 jobs; 1 directed; last message first; the receiver grew by under 10 MB |
| P16 | held | 1 directed; 60 sends of 64 KiB |
| P17 | held | 2 directed; cancels also raced with faults in the record; partitions only by their data |
| P18 | held | record: 18,054,160 checks in 829 jobs |
| P19 | held | record: 3,045,650 checks in 525 jobs |
| P20 | held | record: 3,043,943 checks in 500 jobs |
| P21 | held | record: 3,045,536 checks in 546 jobs |
| P22 | held | 1 directed; two nodes, large packets dropped; the job ended within 15 s of its launch |
| P23 | held | record: 1,024 checks in 30 jobs |
| P24 | held | record: 204 checks in 9 jobs; from the last fault |
| P25 | held | record: 3,838 checks in 102 jobs; up to 20 nodes |
| P26 | held | record: 5,892 checks in 200 jobs; but see P38 |
| P27 | held | record: 2,958,521 checks in 541 jobs |
| P28 | held | record: 117 checks in 10 jobs |
| P29 | held | record: 3,359,529 checks in 627 jobs; 1 directed; also 10% loss; the machine's load reached 650 on 32 cores |
| P30 | held | record: 3,118,773 checks in 534 jobs |
| P31 | held | record: 1,262 checks in 426 jobs |
| P32 | held | record: 68,978 checks in 421 jobs; a paused rank may still finish its old restore, which nobody uses |
| P33 | held | record: 5,061 checks in 680 jobs |
| P34 | held | record: 1,919 checks in 76 jobs; 1 directed |
| P35 | held | record: 111,295 checks in 49 jobs |
| P36 | held | record: 22,528 checks in 29 jobs |
| P37 | held | record: 1,237 checks in 29 jobs |
| P38 | broke | in the strict reading only: in 2 jobs that did not revoke, a death failed a split for one half, and the other half still waited in `MPI_Intercomm_create` after 39 s. promises.md states that limit. With a revoke it did not recur |
| P39 | held | record: 3,801,069 checks in 580 jobs |
| P40 | held | record: 926 checks in 115 jobs |
| P41 | held | record: 5,386,145 checks in 163 jobs |
| P42 | held | record: 44,174 checks in 409 jobs |
| P43 | held | record: 373,333 checks in 580 jobs |
| P44 | held | record: 892,494 checks in 544 jobs |
| P45 | held | record: 373,235 checks in 580 jobs; 1 directed |
| P46 | held | record: 5,934 checks in 474 jobs |
| P47 | held | record: 5,100,423 checks in 544 jobs |
| P48 | held | record: 1,262 checks in 426 jobs |
| P49 | held | 1 directed; a firewall that rejects and resets |
| P50 | held | record: 69 checks in 45 jobs; 1 directed |
| P51 | held | 2 directed; the warning, and a deadline of 4 s |
| P52 | held | record: 4,394 checks in 765 jobs |
| P53 | held | record: 60 checks in 60 jobs; 8 directed; statuses; the number of reports was not judged |
| P54 | broke | launcher_hangs_when_all_ranks_end_at_once, woken_machine_outlasts_a_finished_job: processes outlast their job by 10 minutes. Nothing else was left behind |
| P55 | held | 1 directed; one rank that exits early |
| P56 | held | 1 directed; random bytes on all ports |
| P57 | not checked | needs a cluster |
| P58 | held | 1 directed; six idle ranks: under 4 MiB and 3 threads. Not under load, and not packets |
| P59 | held | 4 directed; C, Fortran and Python under shoal run; C under Slurm and Hydra |
| P60 | held | 1 directed; status only |
| P61 | held | record: 832,054 checks in 405 jobs; 1 directed |
| P62 | held | 1 directed; an operation of 11 s, on the caller's thread |
| P63 | held | record: 4,105 checks in 105 jobs |
| P64 | held | record: 5,602 checks in 179 jobs; without revoking, on up to 3 threads |
| P65 | held | 1 directed |
| P66 | held | 2 directed |
| P67 | held | 1 directed |
| P68 | held | record: 372,234 checks in 447 jobs; 1 directed |
| P69 | held | record: 67,878 checks in 405 jobs |
| P70 | held | 1 directed |
| P71 | held | record: 288 checks in 175 jobs; 1 directed; idle spares that a cut kept from the job's end were not awaited to their deadline |
| P72 | held | record: 298,477 checks in 190 jobs |
| P73 | held | record: 7,600 checks in 105 jobs |
| P74 | held | 8 directed; C streams only |
| P75 | held | record: 822 checks in 181 jobs; 8 directed; eight ways to end. A machine cut off inside an agree had 16, the error's class, where diagnosing.md's row for a cut says 1 (4 jobs) |
| P76 | held | 1 directed; SIGUSR1 and SIGTERM |
| P77 | held | record: 254 checks in 79 jobs |
| P78 | held | 1 directed; two rails, each lost in turn |
| P79 | held | 1 directed; status by another user |
| P80 | held | 2 directed |
| P81 | held | 1 directed; `mpi_f08` only |
| P82 | held | record: 177,578 checks in 243 jobs; 1 directed |
| P83 | held | record: 327,400 checks in 212 jobs |
| P84 | held | 1 directed; `SHOAL_DSCP` only |
| P85 | held | 1 directed |
| P86 | held | 1 directed; a null communicator only |
| P87 | held | 1 directed |
| P88 | held | 1 directed |
| P89 | held | 1 directed |
| P90 | held | record: 42,658 checks in 13 jobs; 1 directed |
| P91 | held | 1 directed; both lines; not their timing |
| P92 | held | 1 directed; the relay is named; its loss was not aimed at |
| P93 | held | record: 70 checks in 7 jobs |
| P94 | held | 1 directed |
| P95 | held | record: 1,244 checks in 418 jobs |
| P96 | held | record: 3,059 checks in 180 jobs |
| P97 | held | record: 23 checks in 23 jobs |
| P98 | held | 1 directed; three of four nodes crash |
| P99 | held | 1 directed; the older calls, classes as codes and `MPI_Comm_create_group` |
| P100 | held | record: 1,553 checks in 498 jobs |
| P101 | held | record: 28,672 checks in 227 jobs; 1 directed |
| P102 | held | record: 787 checks in 146 jobs |
| P103 | held | record: 2,363 checks in 433 jobs; but in woken_machine_outlasts_a_finished_job one machine has its 0 only after 608 s. Cuts inside `MPI_Finalize` failed jobs, as is known |
| P104 | held | 2 directed |
| P105 | held | 1 directed |
| P106 | held | record: 36 checks in 36 jobs; 2 directed; with jumps, codes and threads; the short jobs' files equal a run without faults |
| P107 | held | record: 36 checks in 36 jobs |
| P108 | held | record: 874 checks in 36 jobs |
| P109 | held | record: 35 checks in 23 jobs |
| P110 | held | jobs with codes ended on the right bits |
| P111 | held | 4 directed |
| P112 | held | 3 directed; not the 10 futile recoveries |
| P113 | held | record: 71 checks in 36 jobs; two overlapping losses went back to the disk, and said so |
| P114 | held | record: 874 checks in 36 jobs; and 2,396 restores against a replay |
| P115 | held | every step back beyond a confirmed commit was announced |
| P116 | held | record: 71 checks in 36 jobs |
| P117 | held | 1 directed |
| P118 | held | 1 directed; memory only |
| P119 | held | record: 8 checks in 8 jobs; 1 directed |
| P120 | held | 1 directed; 594 restores from disk, all exact |
| P121 | held | 4 directed; 77 more jobs were resumed |
| P122 | held | 2 directed; a damaged and a missing file |
| P123 | held | 1 directed |
| P124 | held | 2 directed |
| P125 | held | record: 36 checks in 36 jobs; 1 directed |
| P126 | held | record: 36 checks in 36 jobs |
| P127 | held | 1 directed; a minority only; spares were also killed as they were taken |
| P128 | held | 1 directed; other arguments, and too many processes |
| P129 | held | 2 directed |
| P130 | held | record: 171,366 checks in 227 jobs; 1 directed |
| P131 | held | 1 directed; the sync at `MPI_Finalize`, seen by strace; no loss of power |
| P132 | held | 1 directed |
| P133 | held | record: 21,513 checks in 118 jobs; 1 directed |
| P134 | held | record: 124 checks in 16 jobs; 1 directed; a cut-off and a paused writer |
| P135 | held | 1 directed; a local disk only |
| P136 | held | record: 281,515 checks in 212 jobs |
| P137 | held | record: 224,698 checks in 55 jobs |
| P138 | held | record: 1,273 checks in 18 jobs |
| P139 | held | 1 directed; the `tcp` provider; also 36 recorded jobs |
| P140 | held | 1 directed; no adapter |
| P141 | held | 1 directed; the `tcp` provider's ports blocked |
| P142 | held | 1 directed; the count of exports, and pkg-config |
| P143 | not checked | no time to build them |
| P144 | held | 1 directed; the example and two small programs |
| P145 | held | 1 directed; `-fdefault-real-8` only |
| P146 | held | 1 directed; the examples, not mpi4py's tests |
| P147 | not checked | no Rust program was run |
| P148 | held | 2 directed |
| P149 | held | 1 directed; order, names and the deadline |
| P150 | held | 1 directed; three options |
| P151 | held | 1 directed |
| P152 | held | 1 directed; one killed task |
| P153 | held | 2 directed |
| P154 | held | 2 directed; a looping rank and a deadlock |
| P155 | held | 3 directed |
| P156 | held | 1 directed; doctor and the pages exist and run |
| P157 | held | 1 directed; not extended or ended |
| P158 | held | 1 directed; one program |
| P159 | held | 1 directed; one checkpoint of the last release |
| P160 | not checked | no package was built |
| P161 | held | 1 directed; the examples of recovery.md; not `make demo` |
| P162 | held | 1 directed; idle and noisy callers |
| P163 | held | 1 directed; 128 to 1,024 files in the record. `closefrom(3)` ended the rank with a panic that names the cause, and wrote nothing in its files |
| P164 | held | 1 directed; idle communicators only |
| P165 | not checked | only that `shoal explain` answers |
| P166 | held | 1 directed |
