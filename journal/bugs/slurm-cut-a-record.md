# Slurm cut a task's record in two

Cases: `slurm_cuts_a_record_and_fails_a_healthy_job`, `mpiexec_in_slurm_puts_errors_inside_lines`.

**Found by** a model that wrote none of the code, testing Slurm, and by CI: `mpiexec_owns_the_input_the_output_and_the_signals` now and then counted 1,045 bytes for 1,020.

**How it showed.** The job's errors held pieces of the launcher's mark, and with a slow reader a healthy job had status 1. Errors also stood inside lines of output.

**Cause.** Records were marked lines among the rank's errors. Slurm cuts a line at 1,024 bytes, and cuts anywhere what is backed up when a task ends. Two threads wrote the two streams.

**What failed.** Having the task pass on its rank's errors in short lines mended only the first kind of cut.

**Fix.** The task sends all of its rank's output as records, and `srun --label` says whose each piece is. So the launcher can put them together however they were cut.
It prints through the same console as `shoal run`. A connection from each task was rejected, since sites open only `SrunPortRange` on their login nodes.

**Tests.** `no_record_is_cut_whatever_a_rank_leaves_unfinished_among_its_errors` and `a_slow_reader_of_both_streams_gets_whole_lines` in [slurm.rs](../../tests/suite/launch/slurm.rs).

**Cost.** Slurm carries a third more bytes of output. A task waits up to 15 s for what its rank has left running with one of its streams open, and then fails the job, as `shoal run` does.
