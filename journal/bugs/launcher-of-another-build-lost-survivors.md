# Under a launcher of another build, a job could not outlive the crash of a node

Case: `launcher_of_another_build_loses_survivors`. Found by a model that wrote none of the code, testing upgrades.

**How it showed.** When one node of two crashed, the survivors had no quorum.

**Cause.** The launcher dropped a node of another build without a word, so nobody confirmed its death.

**Fix.** It passes such a node on to `shoal witness` of the tree that the node's library is in. Refusing the job would have broken every program that is linked to an earlier install.

**Test.** `a_launcher_of_another_build_has_a_dead_node_confirmed`, in `tests/suite/spares.rs`. It fails without the fix.

**A first attempt** passed that test, whose other build is a renamed copy, and failed with both real releases. Their witnesses lost the node's files, since the socket also delivered the sender's credentials.

**Left.** With the library of 831c106 the survivors finish, but the status is the crash's: that library never tells a launcher whom it did without.
