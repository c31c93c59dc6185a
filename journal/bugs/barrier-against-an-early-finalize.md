# A barrier can hang against a rank that finalizes at once

**Still open.**

**How it showed.** Ranks 0 and 1 entered `MPI_Barrier` straight after `MPI_Init`, and rank 2 entered `MPI_Finalize`. Nearly always the barrier fails at once, as it should.
But with about 20 jobs starting together on five cores, 13 of about 2,500 runs hung, on one node and on two (measured). Twelve of those were in batches beside jobs that crash, where the rate was 1 to 3%.

**What is known.** `shoal status` showed all three ranks alive and in those calls. With `SHOAL_DEADLINE=3s` it still hung for 7 s, so rank 2 seems never to examine the others' question.
After one barrier that succeeded and a pause of 0.3 s, none of 117 runs hung, beside 2 of 117 without. That is too few to tell them apart. The cause has not been found, nor whether it is new.

**To repeat it,** take the first barrier and the pause out of `list_with_a_deserter` in [kept_errors.c](../../tests/programs/kept_errors.c), and start many such jobs at once.
