# A helper that names `MPI_Init` without calling it counts as a rank

**Found by** the developer of [the fix for other helpers](ending_a_serial_helper_kills_the_job.md).

**How it shows.** Under plain `srun`, a wrapper with a pipe sends SIGTERM to its serial helper. The wrapper is killed before its last lines, and the job fails.

**Cause.** A program that names `MPI_Init` gets a witness as it loads, which takes the signal for a rank's crash.

**Still open.** A rank looks the same before that call.

**Test.** [The case](../../tests/known/helper_that_names_init_counts_as_a_rank) is expected to fail.
