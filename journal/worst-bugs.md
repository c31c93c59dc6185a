# The mends of the worst bugs wait in a patch

[worst-bugs.patch](worst-bugs.patch) has the mends of plain programs, of a set-up's files, of saving and passes, and the first steps for stalled machines, with their tests and journal.
It is not applied, since no full run of `.ci/run` has passed with it. The code is that of ddb33aa3.

To go on, do one of these, and remove the patch and this page:

    git apply --index journal/worst-bugs.patch
    git read-tree -u --reset 2f4f7be1      # the same tree; its commits are in this branch's history

The last run, of 3eb50b81, passed the 1,430 quick tests, the linters and the 282 long simulations. Of the 1,354 other long tests 1335 had ended, and these failed: a_rank_that_runs_out_of_memory_names_the_limits_and_saves_its_output. The patch's last commit mends the first, a thread that started late: 38 runs of 150 failed before, and none of 200 after. Nothing else has run on that commit.
