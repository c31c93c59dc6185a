# `MPI_Init` crashed a thread that had 32 KiB of stack

Found by a model that wrote none of the code, [testing odd surroundings](odd-surroundings.md). MPICH 5.0.2 crashes there too (measured).

**Cause.** Start-up uses 55 KiB.

**Fix.** On a thread that has under 512 KiB left, it runs on a stack of its own.

**Test.** `a_thread_with_32_kib_of_stack_can_run_a_whole_job` failed before.
