# A receiver that woke read a buffer that its finalized sender had reused

Case: `woken_receiver_gets_reused_buffer`.

**How it showed.** A sender freed its request and finalized while its receiver, on the same node, was paused for 11 s. It then reused
the array. The receive returned success with the new contents.

**Cause.** Finalizing ends once every other process is done or silent. It left unfinished sends as they were, and a loan stays good for
as long as its lender lives.

**Fix.** Both ways of ending go through `end_finalizing`, which ends every unfinished send and collective and so recalls their loans.
The receiver's read then fails, and its receive gets an error.

**Test.** `a_sender_that_finalizes_without_its_receiver_takes_its_buffer_back` in `crates/sim/tests/sim/collectives/single_copy.rs`, which failed before the fix.

**Cost.** One pass over the groups in `MPI_Finalize`; not measured.

**Attacked.** A second reader ran freed sends and freed receives into `MPI_Finalize`: 3 sizes, 2 layouts, either end late. A freed send always reached a receive that was waited for, and no
sender got an error. But `MPI_Finalize` returns with a freed *receive* half done, as it did before this fix. That is open.
