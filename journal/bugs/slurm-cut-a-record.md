# Slurm cut a task's record in two

**Found by** CI: `mpiexec_owns_the_input_the_output_and_the_signals` now and then counted 1,045 bytes for 1,020.

**How it showed.** A rank left 1,020 bytes on standard error without a line break. The job's errors then held the launcher's mark.

**Cause.** The rank and `shoal task` wrote to the same pipe. The mark that was to end the rank's line straddled Slurm's cut at 1,024 bytes, and another task's line came
between its halves. With `-l` it always leaked. A rank that wrote all the time could have a record itself cut, which failed a healthy job.

**Fix.** Only the task writes to Slurm's pipe. It reads its rank's errors, and passes them on in lines that Slurm does not cut.

**Test.** `slurm::no_record_is_cut_whatever_a_rank_leaves_unfinished_among_its_errors`.

**Cost.** Standard error is copied once more. A task waits up to 15 s for what its rank has left running with that stream open, as `shoal run` does.
