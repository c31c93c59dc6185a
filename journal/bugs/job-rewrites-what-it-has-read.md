# A job that changes a file which its set-up has read cannot recover

Found by a model that wrote none of the code.

**How it showed.** The set-up read a status file. The steps rewrote it after the last commit, removed it, or wrote it by a command. One crash then ended the job with "has changed since the job began". ddb33aa3 recovered.

**Cause.** [The check of inputs](../same-input.md) knows a file as the job's own only once a commit has listed it as an output.

**Open:** [job_that_rewrites_a_file_it_read_cannot_recover](../../tests/known/job_that_rewrites_a_file_it_read_cannot_recover). No fix was built. The pass really gets another input, so to excuse it could give a wrong answer. The cure is to give later passes a kept copy. Until then a new job can go on from the disk's checkpoint.
