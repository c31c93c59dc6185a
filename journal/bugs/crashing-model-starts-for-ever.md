# A model that always crashed was started again for ever

Found by a model that wrote none of the code. Case: `crashing_model_is_started_again_for_ever`.

**How it showed.** The loop began with a commit, and rank 1 crashed in step 27 each time. There were 18 passes in 20 s, and no end.

**Cause.** Each pass committed the restored state again, which counted as progress.

**Fix.** A commit that the check finds to precede any step does not count. With the check off nothing can tell, so eight crashes before a second commit end the job too.

**Test.** `a_commit_of_the_restored_state_is_no_progress` in [proof.rs](../../tests/suite/recovery/proof.rs).

**Cost.** A model that crashes in its second interval eight times in a row is given up, though it gains an interval each time.
