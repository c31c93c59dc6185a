# The abort of a rank that was left out ends its side of a cut

It is open, and [its test](../../tests/known/cut_off_abort_ends_its_side) is expected to fail. It was listed as [the promises were checked](../loosened-checks.md).

**How it shows.** A node of two ranks is cut off, and the others shrink without it. One of the two aborts, and the other is ended too. The side that went on is untouched.

**Why no fix is possible.** Take a second run, in which the others are only stopped, and have left nobody out. Nothing reaches the node in either, so it acts alike in both.
In the first the abort must end one rank, and in the second the job.

**Tried.** Ending only the rank is what Shoal did before. In the second run, its neighbours then [ran on for ever](acting-in-doubt.md). Today's choice ends only ranks that have failed already, and none of whose work is used.
