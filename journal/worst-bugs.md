# The mends of the worst bugs wait in a patch

[worst-bugs.patch](worst-bugs.patch) has the mends of plain programs, of a set-up's files, of saving and passes, and the first steps for stalled machines, with their tests and journal.
It is not applied, since no full run of `.ci/run` has passed with it. The code is that of ddb33aa3.

To go on, do one of these, and remove the patch and this page:

    git apply --index journal/worst-bugs.patch
    git read-tree -u --reset 3eb50b81      # the same tree; its commits are in this branch's history

The last run, of 3eb50b81, failed `a_rank_that_runs_out_of_memory_names_the_limits_and_saves_its_output`.
