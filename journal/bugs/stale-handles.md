# A freed handle came back after 511 objects, and an error's code after 127 errors

No case. Both were known and had been left.

**How it showed.** A program that used a freed handle got an error, unless just 511 objects had come and gone in its slot. Then the call worked on the wrong object.
And an old error code could give the text of a newer error, with another culprit, though only two of that class had happened.

**Cause.** The last slot to be freed was always the next to be used, and a slot has 511 generations. The texts of all classes shared one ring.

**Fix.** A slot that has had every generation rests, and another takes its place. So a handle comes back after 511 times as many objects as half a megabyte has slots:
16 million communicators, for example. Each class of errors has its own ring.

No fix can be complete. A handle must fit a Fortran integer and a code must not exceed `MPI_ERR_LASTCODE`, but a program may make any number of either.

**Test.** `nor_does_it_reach_any_of_the_next_ten_million_and_the_table_stays_small` in `crates/mpi/src/handle.rs`, and
`errors_of_other_classes_do_not_hand_a_code_to_another_culprit` in `crates/mpi/src/error/mod.rs`. Both failed before the fix.

**Cost.** Up to about a megabyte for each kind of handle that a process makes by the million. A comparison replaces a division when a handle is made. Time not measured.

**Attacked.** By reading only: a full table, a reservation that is given back, and the wrap of each ring. Nothing was found.
