# A resilient job took 50 s to start, and as long to restart

Found by a run of `outlive` among 32,768 ranks on 64 machines.

**How it showed.** A plain job of that size starts in 4 s. After a frozen machine, the ranks stepped again after 50 s, where the aim is 25.

**Cause.** Keepers and models made 43 collectives or more before the first step, and 72 in a restart. Among 64 ranks to a core each took up to a second, and every keeper connected to ten others to share its environment.

**Fix.** Half as many collectives, nearly all of one size, and connections for each node only. See [the decision](../keepers-in-few-rounds.md).

**Test.** [rounds.rs](../../tests/suite/recovery/rounds.rs) has budgets for the collectives and for the connections. Both tests fail without the fix.

**Cost.** A small reduction of the loop's own now carries 1 KiB.
