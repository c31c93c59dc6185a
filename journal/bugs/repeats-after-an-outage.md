# After an outage, a vote got another's result or put healthy ranks out

Cases, in the table's order: `repeated_agree_gets_another_agrees_result`, `abort_after_a_healed_outage_exits_0`, `freeing_after_a_shrink_without_quorum_fails_all`,
`shrinking_the_parent_of_a_stuck_agree_fails_all`, `refused_rebuild_gives_idle_spares_a_vote`, `recipe_fails_healthy_ranks_in_an_outage`.

**Found by** a model that wrote none of the code, testing recovery.

| How it showed | Cause | Fix |
|---|---|---|
| An agree gave 1 where all gave 0 | A repeat took the first open agreement of its kind | A call that might repeat either of two is refused |
| An abort long after the outage gave status 0 | Any unclaimed agreement withdrew the rank | Only one that still lacks a quorum does |
| All failed after freeing a communicator | An unclaimed shrink succeeded for nobody | It fails for all, as an agree does |
| All failed after shrinking the parent | Nobody asked whether anybody took the agree's result | The shrink adds up who has abandoned it |
| An idle spare counted against the quorum | It was enrolled before the rebuild was refused | The proposer compares programs first |
| The manual's recipe lost ranks | It did not repeat its agree | It and the examples do |

**Tests.** crates/sim/tests/sim/recovery/outages.rs, tests/suite/failures/shrink_and_agree.rs and tests/suite/interface/examples.rs.

**The recipe's case** had its own copy of the old recipe, which no library could save within the promised 30 s. With the agree repeated, it lost no rank in 60 outages.

**Cost.** Several agrees that fail together cannot be repeated, even in order. A shrink may need one more try.
