# A script's jobs were mixed after a crash

Case: `successive_jobs_get_mixed`.

**How it showed.** Two machines ran three jobs in a row. Machine 1's rank crashed in the first, so it came early to the second, was refused, and
went on to the third. That joined machine 0's second, and they summed each other's data with success.

**Cause.** Nothing told one job from another. A machine that came for the next job was taken for one that had been restarted.

**Fix.** A job is known by `--job`, or else by its command. A caller with another than the running job's waits, and so does a machine 0 whose last job still runs elsewhere. That
keeps the script in step. If it gets out of step anyway, as after a deadline, machines with different names do not join. Without names
the launchers cannot judge, since their commands may differ in a wrapper alone. So the ranks do: `MPI_Init` fails if both the launchers' commands and
the ranks' own differ. Jobs that repeat one command are kept in step by launchers that end by themselves, which say so.

**Test.** In `crates/cli/tests/launcher/machines.rs`: `a_machine_that_is_early_for_the_next_job_waits_for_it`,
`machines_that_run_different_commands_are_one_job_only_under_one_name` and `machines_with_different_names_for_the_job_never_join`.

**Cost.** The launchers' protocol has changed. A job whose machines are given different programs or arguments now needs `--job`.

**Attacked.** A second reader mixed jobs that repeat one command: after a rank's crash its machine was still refused, and got ahead. A launcher that ends by itself now tells
machine 0, which keeps that machine's next call waiting. `a_machine_that_is_early_for_the_same_command_again_waits_for_it` failed before. The cost is that such a machine,
if it was meant to join the old job again, learns otherwise only at its deadline.

Jobs with one command were still mixed after a launcher was killed: see [the next fix](same-command-jobs-were-mixed.md).
