# A blocking reduction ran its operation on another thread

Found by a model that wrote none of the code, testing the real system.

**How it showed.** An operation that read thread-local data gave wrong sums.

**Cause.** Any thread that waited or tested took any upcall.

**Fix.** A blocking call ties its operation to its own thread, which is woken for it. Nonblocking calls still use any thread, since theirs may never wait.

**Test.** `operation_stays_on_its_thread` in [interference.c](../../tests/programs/interference.c).

**Cost.** An allocation and a few `gettid` calls for each blocking reduction with a user's operation.
