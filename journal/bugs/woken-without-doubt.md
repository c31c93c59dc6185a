# A rank that was left out woke without doubting it

Cases: none. A second reader found it in the fix for [a crash beside stopped ranks](unconfirmed-crash.md).

**How it showed.** Both ranks of a node were stopped, and one was killed 5.8 s later. The other was left out, woke after 8.3 s, and its broadcast succeeded.
With real processes that is a race with the first answer to the node's pings: it showed in 1 run of 10.

**Cause.** A node doubted its membership after a gap of 3 s between its agent's turns. The launcher's turn, to tell of the death, cut the gap in two.

**Fix.** It doubts when its own last heartbeat is 3 s old, since that is what the others go by.

**Test.** `agent::tests::votes::a_stopped_node_wakes_in_doubt_though_its_launcher_has_lately_run_its_agent`.

**Cost.** None is known.

**Attacked.** A second reader moved the launcher's turns through the whole pause, made them up to 2 s long, and let no packet reach the node after it woke. In all 102 cases it doubted, or knew that it was left out
(simulated, `a_node_that_was_left_out_doubts_it_whenever_its_launcher_ran_its_agent`).
