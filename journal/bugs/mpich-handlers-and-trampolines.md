# Under MPICH's ABI, a handler that threw left outputs stale, and operations ran out

Cases: `throwing_handler_leaves_mpichs_outputs_unwritten`, `mpich_operations_use_up_their_trampolines`.

**Found by** a model that wrote none of the code, testing MPICH's ABI.

**How it showed.** After the exception, statuses and requests had their old values. A model that made an operation of an internal procedure in each step ended after 2,000 steps.

**Cause.** The handler ran inside the call, before the translated outputs were stored. Each distinct function took one of 1,024 trampolines for good.

**Fix.** The handler is noted, and [called after the stores](../../crates/mpi/mpich/src/handler.rs). The library keeps a context with each operation and handler, so the trampolines are gone.

**Test.** `a_handler_may_jump_away_and_operations_have_no_limit`.

**Cost.** Once a program has made a handler, each call writes a thread's variable twice. Not timed.
