# A job that resumed read its forcing from the start again

Found by a model that wrote none of the code. Cases: `resumed_job_reads_its_input_again` and `drained_rank_0_gets_a_pipe_for_its_file`.

**How it showed.** Step 21 got the value of step 1, and the job ended on 420 for 820. A spare for rank 0 could not seek in a standard input of 1.6 MB, and ended the run early. Both had status 0.

**Cause.** Only the keeper's memory knew how far the steps had read. And a file too long to copy was given to a spare through a pipe.

**Fix.** The image has the steps' place. A resumed job that has read the same input, and is short of that place at a commit, fails. A spare opens the same file, or else fails.

**Test.** `a_job_that_resumes_does_not_take_old_records_of_standard_input_for_new_ones` and `a_spare_for_rank_0_can_seek_in_a_long_file_on_standard_input` in [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** A rank whose input is a pipe asks its keeper once in each commit. A spare that cannot see a long file now fails, even if the model reads little of it.
