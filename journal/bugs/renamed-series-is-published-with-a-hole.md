# Three ordinary habits met the store badly

Cases: `renamed_series_is_published_with_a_hole`, `recovery_refuses_a_file_that_is_begun_again`, `resumed_set_up_cannot_delete_the_file_it_has_opened`.

**Found by** a model that wrote none of the code, testing the new handling of a set-up's files.

**How it showed.** A series that was renamed after the last commit came back with a hole, with status 0. A file that the steps begin anew now and then was refused. A resumed set-up could not delete a file that it had opened.

**Cause.** A rewritten series was judged only at the next commit, and for too long. A file that is set aside has no name for the calls that follow its `open`.

**Fix.** See the table in [the design's page](../set-ups-and-their-files.md). The renamed series is refused, with its records intact, as in ddb33aa3.

**Test.** `a_series_that_was_renamed_since_the_commit_is_not_replaced_by_one_with_a_hole` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs), and the two after it.

**Cost.** Not measured.
