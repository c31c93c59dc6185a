# Under Slurm, a slow reader lost output

Cases: `slow_reader_in_slurm_loses_output_with_status_0`, `abort_in_slurm_loses_its_report_and_code`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** A reader of 20 kB a second got 1.35 of 2 MB, with status 0. With a stalled reader an abort lost its report and its code.

**Cause.** `srun` drops what it holds a minute after the tasks have ended, and the records of those ends overtook the output. An abort had Slurm kill the step, with all that was backed up.

**Fix.** A task's last record follows all its output, so a loss fails the job. The launcher reads at least 5 MiB a second from `srun`, up to 256 MiB ahead of its reader.
A rank leaves the ending of an aborted step to Shoal's launcher, whose grace does not run while output is backed up.

**Test.** `a_stalled_reader_costs_an_abort_neither_output_nor_its_code` in [slurm.rs](../../tests/suite/launch/slurm.rs).

**Cost.** That memory, if the reader is slower. A job whose reader is further behind still loses output, and fails.
