# A node that was back from a long cut was left out

Case: healed_node_is_evicted.

**How it showed.** A shrink waited for a rank that computed. Meanwhile a node was cut off for 23 s and came back. The shrink left it out.

**Cause.** Its unanswered tries stood while it was silent. Once they were 20 s old it counted as absent, so it was never asked again, and could not answer.

**Fix.** The tries of a silent node are forgotten, and a node that is past its deadline is still asked until it has been evicted. Those of a silent node of spares are forgotten too.

**Test.** `a_node_that_was_cut_off_for_long_stays_if_it_is_back_before_the_last_entry` in `agent::tests::votes`.

**Cost.** One packet a second to a node that answers nothing.

**Attacked.** A second reader cut a node off five times in a row, for 6, 8 and 23 s, with as little as 0.5 s between, and the proposer too. Nobody was left out
(simulated, `no_row_of_cuts_that_have_healed_gets_a_node_left_out`).
