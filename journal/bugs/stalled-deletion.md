# On a full disk, a stalled deletion removed the survivors' file

Found by a model that wrote none of the code, testing files.

**How it showed.** A server stalled the rename of a rank that was then cut off.

**Cause.** Removing the link that stood for the trash does not stop a call whose path is resolved.

**Fix.** The link is deleted, and [the file is put back](late-deletion-of-a-replacement.md).

**Test.** `a_late_deletion_spares_a_file_that_was_put_in_place_without_mpi` and `a_rank_that_was_left_out_just_before_it_deleted_deletes_nothing` in tests/suite/files_and_windows/files.rs.

**Cost.** On a full disk a late deletion is undone, where it used to be cancelled.
