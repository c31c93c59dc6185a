# Tools and options that failed late, or without a word

A model that wrote none of the code had these as leads, from testing launchers, spares and tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `shoal explain alltoall --bytes 16GiB --layout 512x64 --bandwidth 1kbit` panicked | The predicted nanoseconds do not fit in 64 bits | The tool turns that overflow into a refusal. To saturate instead would print wrong times | `explain_refuses_a_call_whose_time_it_cannot_count` |
| `shoal doctor` passed a `SHOAL_JOIN_DIR` that a job refuses | It did not look | It runs start-up's checks, and tries to write there | `a_join_directory_that_a_job_would_refuse_is_a_problem` |
| On one machine, `--respawn` with too few `SHOAL_PORTS` failed only at a crash | Only `--machines` counted the ports | Every launch with `--respawn` does | `a_range_of_ports_must_have_room_for_respawned_processes` |
| `--respawn` with `SHOAL_TIMEOUTS=off` failed only at a crash | Such a job holds no votes, so nobody can join | The launcher says so at once. It does not refuse, since a job under a debugger runs right without a crash | `respawning_without_timeouts_is_said_to_be_futile_before_any_crash` |
| A node that was to join a job whose timeouts were suspended waited without a word | The same | It says why, and still joins only afterwards | `a_node_says_that_it_waits_while_timeouts_are_suspended_and_joins_afterwards` |
