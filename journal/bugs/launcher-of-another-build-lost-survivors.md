# Under a launcher of another build, a job could not outlive the crash of a node

Case: `launcher_of_another_build_loses_survivors`. Found by a model that wrote none of the code, testing upgrades.

**How it showed.** When one node of two crashed, the survivors had no quorum.

**Cause.** The launcher dropped a node of another build without a word, so nobody confirmed its death.

**Fix.** It passes such a node on to `shoal witness` of the tree that the node's library is in. Refusing the job would have broken every program that is linked to an earlier install.

**Test.** `a_launcher_of_another_build_has_a_dead_node_confirmed`, in `tests/suite/recovery/spares.rs`. It fails without the fix.

**A first attempt** passed that test, whose other build is a renamed copy, and failed with both real releases. Their witnesses lost the node's files, since the socket also delivered the sender's credentials.

**The status with the library of 0.1.0.** Its survivors finish, but the status is 137, where the case wants 0 or a refusal at start-up. No promise asks for either:

- Under 0.1.0's own launcher the same program also ends with 137 (measured). Its help says: "The exit status is that of the first cause: the code given to MPI_Abort, or the ending of a rank that no injected fault has hit." So the program works as it did, which is what an upgrade promises.
- Status 0 would have no evidence. That library says the same to its launcher whether it has recovered from a loss or has ignored it.
- A refusal would stop every program that is linked with 0.1.0 and runs right.

A program that is linked again gets 0. The old one's status is listed as [a known issue](../../tests/known/old_library_recovers_with_status_137).
