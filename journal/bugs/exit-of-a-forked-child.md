# A forked child's exit gave its parent wrong sums

Found by a model that wrote none of the code, testing the real system.

**How it showed.** An exit handler freed a communicator in the child, and an allreduce of the parent succeeded with a part missing.

**Cause.** The child's copy of the engine detached from shared memory in its parent's name, which erased the segment.

**Fix.** `pthread_atfork` marks the child. Freeing there only drops the handle, and anything else that takes the engine's lock ends the child with a message.

**Test.** `forked_child` in [interference.c](../../tests/programs/interference.c).

**Cost.** One load each time that the lock is taken.
