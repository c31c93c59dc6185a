# A request whose peers have all finalized can wait for `SHOAL_DEADLINE`

It is open, and [its test](../../tests/known/orphan_waits_for_the_deadline) is expected to fail. It was listed as [the promises were checked](../loosened-checks.md).

**How it shows.** All other ranks have finalized. The last one keeps testing a receive, or waits for one from any rank beside a second thread under `MPI_THREAD_MULTIPLE`. Its error comes after an hour.

**Why no fix is possible.** That program is in error, since nobody sends its message. But for any time that one picks, a valid program makes just the same calls until then:

- It tests for a message to stop between spells of computing, and cancels the receive when its work is done.
- Or its second thread computes, and then sends the message to its own rank.

Any error for the first program would end these, with no fault.
