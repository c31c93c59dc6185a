# Signals killed the ranks, missed them, or were missed

Cases: `signal_to_all_kills_ranks`, `sigterm_checkpoint_cut_off`, `blocked_sigchld_hangs_launcher`, `ctrl_z_kills_wrapped_job`.

**How it showed.** A batch system's SIGUSR1 to every process killed the job. Ranks that handle SIGTERM were killed 5 s into their checkpoint.
A launcher that inherited a blocked SIGCHLD never ended. Ctrl-Z stopped only one rank of `mpiexec timeout 1000 ./model`, and the others declared it paused.

**Cause.** Four assumptions: that keepers get only SIGINT and SIGTERM, that 5 s is enough for any handler, that no signal is blocked, and that ranks stay in their process group.

**Fix.**
- Guards and keepers are born with every signal blocked, and a keeper unblocks SIGCHLD alone. The supervisor unblocks what it relays, which now includes
  SIGALRM, SIGURG, SIGXCPU and the real-time signals. Ranks start with none blocked.
- A request to end sets no deadline, however often it is repeated, and one rank's failure after it ends no other. It is followed by SIGCONT. After 5 s the launcher says
  that it is waiting. Only a later SIGINT, or SIGKILL to the launcher, kills the ranks.
- Nor does the loss of the reader end ranks after such a request, since Ctrl-C kills the `tee` of a pipeline too.
- When the launcher itself ends a job that has started, for an abort or for lost output, ranks get SIGTERM and 5 s. They had 0.5 s, and for lost output no SIGTERM.
- A rank has ended only once both its wrapper and the process that called `MPI_Init` have, since a script dies of SIGTERM at once.
- A signal goes to each node's group, and then to every descendant that is in none of those.

**Test.** [signals.rs](../../crates/cli/tests/launcher/signals.rs), `ranks_are_warned_and_get_time_to_save_whatever_ends_the_job` and `a_rank_saves_its_work_even_if_the_signal_has_killed_its_wrapper`.
`ranks_that_ignore_a_request_to_end_are_killed` had required the deadline. A handler often ignores the signal while it saves, so the two cannot be told apart.
It now requires the kill after Ctrl-C.

**Cost.** Ranks that ignore SIGTERM keep the launcher waiting, as they would keep a shell. A rank that ignores SIGTERM and has not heard of an abort delays the job's end by 4.5 s more. For each signal, each keeper reads the list of all processes. The time was not measured.

**Attacked.** A second reader confirmed the replaced test: its deadline cut checkpoints off, and the kill and the status are still demanded. The second copy of a signal does kill
a rank whose handler has `SA_RESETHAND`. That has [its own fix](signal-arrived-twice.md).
