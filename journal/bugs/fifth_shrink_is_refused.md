# The fifth shrink on a link that stays broken is refused

It is open, and [its test](../../tests/known/fifth_shrink_is_refused) is expected to fail. It was listed as [the promises were checked](../loosened-checks.md).

**How it shows.** No data passes between two halves of a job, though all ranks hear each other. After about a minute, the fifth shrink in a row fails on all.

**Why no fix is possible.** Until a link comes back, it looks like one that never will. A shrink then has four choices:

| It could | Which breaks |
|---|---|
| Leave one half out | "They leave out no rank that is running and can be reached" |
| Wait for the link | The 30 s in which it must return |
| Succeed each time | "It never hangs for ever". Shoal did that at first, and the manual's loop of recovery [never ended](recovery-loops.md) |
| Fail at some point | "Never refused" |

Shoal does the last. Nobody is left out, and the call may be made again, so a program that would rather wait can. [A shorter patience](long-outage.md) was tried too, and failed jobs in an outage of 40 s.
