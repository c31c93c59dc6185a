# One rank's halo excuses results that another's set-up has overwritten

Found by a model that wrote none of the code. It is open.
A wrong answer with status 0 and no warning. One crash. ddb33aa3 ends the job with a clear error (it excuses no halo).

**How it showed.** After the protects the set-up exchanges halos, and rank 1 gives two cells of the field their first values. Those held a result of step 5. After a crash the job prints 0.5 for 9915.29.

**Cause,** from reading the code. `verdict::excuse_only_copies` lets the first rank that has changed a field stand for all, and `Written::add` samples only its first 8 values.

**Suggested mend,** not tried. Take samples from every rank (a few rounds, or all values in a Bloom filter), and spread over all changed cells. Failing that, warn whenever a field is excused.

**Test.** [A known issue](../../tests/known/halo_on_one_rank_excuses_anothers_overwritten_results/run). With `CONTROL=1`, no halos are exchanged. The check then refuses the model.
