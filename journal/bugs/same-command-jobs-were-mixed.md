# Jobs with one command were mixed after a launch that joined nothing

Case: `same_command_jobs_get_mixed`, a variant of [`successive_jobs_get_mixed`](successive-jobs-were-mixed.md).

**How it showed.** Two machines ran one command three times, with another variable each time. Machine 1's launcher was killed in the first job. Its script was refused
the second, and joined machine 0's second with its third. The sum was wrong, with success. A passed deadline did the same, also for jobs that differed only in `env STEP=2`.

**Cause.** A launcher knew nothing of the launches before it. The next job of a script and a retry have the same command, and variables and files may differ between the machines of one job.
So no launcher can tell the two apart, and one of them has to be refused.

**Fix.** Refuse only where there is a doubt. Machines that run the same list of launches can get out of step only if one of them gives a launch up without joining a job.
So each launch without `--job` first leaves a [mark](../../crates/cli/src/launch/machines/marks.rs), and joining a job removes all marks. A machine that is ahead has a mark
for the launch that the hindmost is at. Machine 0 therefore cancels the rendezvous if a machine has a mark for its present command, or has any mark while the commands differ.

Two other designs were dropped. To require `--job` always would break every command line that works. To count the marks, and let those who are behind skip jobs until the counts are
equal, would itself mix jobs after one restart by hand, which adds a launch that is in no script.

No launcher can see a launch that never reached it, such as one that a script skips. The machines are then given different jobs under one command, as if they had different input files.

**Test.** In `crates/cli/tests/launcher/machines.rs`: `a_machine_that_may_be_a_job_ahead_joins_only_a_job_with_a_name`, after a refusal, a deadline, a kill and an early error, and
`a_machine_that_gave_up_another_command_joins_only_machines_with_its_present_one`. Without the check both fail, since the jobs run.

**Cost.** Availability: a true retry of a launch that joined no job now needs `--job` on all machines, once, and the error says so. So does a machine that can write no file.
Each launch makes and removes one empty file, and lists two folders; the time was not measured. The launchers' protocol has one more field.

**Attacked.** A second reader looked for marks that do harm. Another user's files do not count, and a name shows only a hash that needs the secret. A seat keeps one mark for each command until it next joins a job; marks of a secret that
is never used again stay, as empty files. Two tests of the suite kept a fixed secret in `/tmp`, where a killed run's mark could have refused a later run. All tests now draw their secrets at random, and a mark counts only for its own secret.

No way was found to let more retries through. An old mark says no less than a new one, since a script may pause between jobs. Nor is it enough that all machines have equally many: one may be killed while the others join the first job,
and then be late while they give up the second. Each has one mark, and its second job would meet their third.

A third reader found one hole, by reading, and no fix. A machine that starts each launch in a new container, with the secret's folder read-only, loses its marks with the container's `/tmp`. It cannot know that, and needs `--job`.
