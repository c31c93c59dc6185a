# The check refuses a diagnostic, and a polled command

Found by a model that wrote none of the code.

**How it showed.** Two tests had been weakened to pass. One model writes a diagnostic into a protected array after each commit. The other polls a pipe, and gets a command while steps are repeated. Both are right, and ddb33aa3 recovered them.

**Cause.** [Their excuses are gone](../two-excuses.md), since each also let a wrong model through.

**Open:** [diagnostic_after_a_commit_fails_the_check](../../tests/known/diagnostic_after_a_commit_fails_the_check) and [polled_command_fails_the_check](../../tests/known/polled_command_fails_the_check). No fix was built. The diagnostic looks like a step size that is halved after a commit. The command could void the comparison, if the keeper told the check that it has fed new input. `SHOAL_PROOF=off` lets both recover.
