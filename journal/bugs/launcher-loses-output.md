# The launcher lost output, and exited with 0

Cases: `launcher_kills_reader_of_its_output`, `filtered_output_lost_with_status_0`, `last_write_error_exits_0`.

**How it showed.** `mpiexec ./model > >(gzip > log.gz)` left an empty log. So did a rank's own `exec > >(xz > log.xz)`. An unfinished last line
that met a full disk was dropped. The status was 0 each time.

**Cause.** The end of the ranks was taken for the end of the job. The supervisor then killed all its children, those that it was born with too. Keepers
killed all descendants at once. And a second, smaller event loop wound up, which ignored write errors and a keeper's death.

**Fix.**
- The supervisor kills nothing. Each keeper has a [guard](../../crates/cli/src/launch/guard.rs), a fresh process all of whose descendants are the job's.
- A keeper waits up to 15 s for what its ranks have left running, not counting time for which the job is suspended or its output is not read. What it then has to kill is
  named, and the status is not 0. A daemon, with a session of its own and none of the job's output, is killed without a word as before.
- In a job that is ended by force, filters get 2 s. The SIGTERM after an abort goes to the ranks alone.
- One event loop runs until the last keeper has left. A write error, or a keeper that leaves without a farewell, replaces a status of 0.
- One thread writes all output, and keepers wait for its receipts. So a reader that stalls no longer keeps signals, faults or PMI answers from the ranks.

**Test.** [leftovers.rs](../../crates/cli/tests/launcher/leftovers.rs), `signals_reach_the_ranks_while_nobody_reads_their_output` and
`an_abort_spares_the_filters_of_the_ranks_output`. `descendants_have_ended_when_the_launcher_has` had required status 0 of a job whose
children were killed while they held its output. It now requires status 1 and the line.

**Cost.** A job that leaves a monitor running ends 15 s later, with status 1. There is one more process for each keeper, and one more thread. Forwarding 800 MB of output took 1.6 to 1.7 s, and 1.5 to 2.1 s before
(measured twice each, on three cores of a busy machine). With those cores full of other jobs it was four times slower than before, in one run with a quarter of today's window. The messages between supervisor and keeper have changed; both are always one build.

**Attacked.** A second reader ran the launcher's tests four times on two crowded cores, and none failed. The replaced test is right, and as strict.
The new wait had weakened `the_launcher_of_another_machine_confirms_them_before_it_leaves`: the forked children of its ranks kept the launcher from leaving. They are daemons now, which also saves four waits of 15 s.
