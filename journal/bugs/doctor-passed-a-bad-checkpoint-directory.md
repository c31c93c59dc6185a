# `shoal doctor` passed a checkpoint directory that could not be written

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** It said that the job could run.

**Cause.** It never looked.

**Fix.** It makes a nameless file there, or in the nearest folder above that exists.

**Test.** `the_directory_for_checkpoints_is_tried`, in `crates/cli/tests/doctor.rs`.
