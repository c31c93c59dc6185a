# The simulator's oracle asked for less than the promises

No case: these were excuses in a test.

**How it showed.** The soak passed while real processes got errors late.

**Cause** and **Fix.**

| The oracle | Now |
|---|---|
| Let no single link doom a call, and so counted from the last entry of all | A cut or a black hole that lasts dooms a message across it, and a collective that has a member without its result at both ends. Damage dooms a call that fails for it. Once all have entered, any lasting fault among them does |
| Started the clock again at any later fault, anywhere in the job | Nothing puts off the error of a doomed call. Only a fault among its own processes puts off a result |
| Let both ends of a broken link be evicted | Neither may be, while a member on a third node can reach both |
| Let a black hole excuse a lost majority | It does not, since datagrams pass |
| Let `MPI_Finalize` take any time, and fail after any fault | It never fails. It ends within 10 s of the last process's work or the last fault |
| Knew a receive from any rank by the text of its error | The workload says so |
| Exempted two seeds by name from the 60 s | [None is](failing-seeds.md) |

The excuse for a node that stops just after a death went with [its bug](unconfirmed-crash.md). So did one for [a partition that follows a broken link](faults-in-a-row.md).

These stay, because no system could do without them:

- A revocation whose node stops within 200 us, before its agent has run, has not been made as far as anybody can tell.
- A rank may be called failed 200 us before it hears so itself, and one that is lost in a rebuild may have a rank in the new group. Both really have failed.
- A receive from any rank and a neighbourhood collective fail once their group is closed, as promised. That includes a group that some member never got,
  though they wait for another (seed 5000320008873, with small tables).
- In weather no error is due before its cause, and time in which frames are in transit is not the library's.
- An agreement's 30 s run from the last fault, as promised.

One stood for [a bug](wildcard-missed-a-miscarriage.md), and went with it: a receive from any rank whose sender never got the group could fail late (seed 5000350000539).

**Test.** Every seed. 1000000000049, 1000000001268, 1000000001490 and 1000000002815 passed the old oracle and failed this one, with errors after 14 s, until
a partition no longer started the clock of a broken link again.

**Cost.** None in the library.
