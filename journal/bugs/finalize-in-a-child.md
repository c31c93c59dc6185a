# A forked child that finalized hung, and broke its parent's links

No case. A check of the promises found it.

**How it showed.** A program that finalizes in an exit handler forked, and the child called `exit`. The child hung, and on several nodes its parent got "link is broken".

**Cause.** The child drove its copy of the engine, on its parent's sockets and shared memory, and then waited for threads that it does not have.

**Fix.** In any process but the one that initialised, `MPI_Finalize` only notes that it was called. It runs no attribute's callback either, since those call MPI.

**Test.** `a_child_that_finalizes_leaves_its_parent_in_the_job` in [output_at_exit.rs](../../tests/suite/diagnosis/output_at_exit.rs) fails without the fix.

**Cost.** None.
