# A user's operation on addresses that lie far apart ended the process

**How it showed.** An allreduce from `MPI_BOTTOM`, with a user's operation and a type that named one variable on the heap and one on the stack, ended the process for want of 46 TB. No error handler was asked.

**Cause.** The function must be given the other ranks' data in the type's layout, so the library allocates all that one element spans, twice. It did so in the middle of the call, where it cannot fail.

**Fix.** The call is refused as it begins, with `MPI_ERR_NO_MEM` and advice, if an element spans over 1 GiB and the kernel will not map that much. A call on one rank or with no elements needs no copies, and is not refused.
Making it work is not possible in general: if an element spans nearly the whole address space, there is no second place for it.

**Test.** `a_type_too_wide_to_lay_out_is_an_error_and_not_the_end_of_the_process` in [user_operations.rs](../../tests/suite/collectives/user_operations.rs). It failed before the fix.

**Cost.** Two system calls for such a type. With a type that cannot be laid out, an exclusive scan of two ranks is refused too, though it would combine nothing.

**Attacked.** With real processes, and nothing broke. An element of 1.5 GiB was still reduced, and so was one that reaches to the stack between two groups of one rank each. Without any limit on memory, an allreduce of that one had the error on both ranks.
