# A second outage ended a job whose ranks were short of files

Found by a model that wrote none of the code.

**How it showed.** 3x48 with 256 open files, all pairs exchanging, and one node cut off twice for 5 s, 5 s apart. The second cut ended the job: a rank "did not answer for 7.2 s".

**Cause.** After the first cut some ranks' channels waited for seconds in their full tables. Their node listed them as stuck, though its other ranks used the same link. The others then added that wait to the second cut.

**Fix.** A rank is stuck only since any data last crossed its link. That replaces the rule that took a stopped rank off the list.

**Test.** `a_ranks_wait_is_added_to_a_stall_only_if_nothing_else_crosses_its_link` in [stalls.rs](../../crates/agent/src/tests/stalls.rs).

**Cost.** If one rank's port is blocked while others cross the link, and its node is then lost, the error counts from the loss.

**What is left.** The same job now [ends with a broken link](../../tests/known/second_outage_with_few_files) instead.
