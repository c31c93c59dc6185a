# A rank that was left out

*Superseded in part by [the present design](../docs/design/failures.md): a rank now asks its node's agent whether it is a member, and not other ranks.*

A rank was paused, the others shrank without it, and it woke. Its `MPI_Abort` then killed them all, and now and then its
barrier succeeded. The survivors ignored all that it sent them, but there were four ways round them:

- **The launcher** obeys any rank's abort, and Hydra also ends a job when a rank exits without taking its leave.
- **An idle spare** has not heard who was left out, so it obeyed the abort and passed it on in its own name.
- **A collective whose inputs had arrived** needs nobody's word. It raced the service thread for the news.
- **A collective among the left out**, such as a healed node's own, never meets anybody who knows.

All had one cause: a process took itself for a member until it happened to hear otherwise.

## Asking first

The runtime now puts one question to the engine, `membership()`, before a collective, an abort and an `exit`. The answer is
yes at once unless the process has been suspended or has lost contact. Then it needs fresh answers from half of each of its
groups, or of 16 members spread evenly over a larger one. Leaving a member out takes a majority, so such a half holds somebody
who knows.

| Answer | Collective | Abort, or a fatal error | `exit` |
|---|---|---|---|
| Member | Runs | Ends the job | As before |
| Left out | Fails | Takes leave of the launcher, and ends alone | Takes leave of the launcher |
| Still in doubt | Runs, after 0.3 s | Ends alone, as a crash would | As before |

An answer is good for 250 ms, so a collective pays one reading of the coarse clock, and messages pay nothing.

Doubt lets a collective run because nobody may have been left out, and groups on one side of a partition are promised to carry
on. Its result is exact either way. Doubt does not take leave of the launcher, because if the others are all paused, Hydra's
clean-up is the only thing that will end them.

Having the launcher judge aborts would have mended `shoal run` alone. Having everybody obey only the survivors' aborts would
have needed all of the job to hear of every shrink.

## Why nothing found it

- `shoal run` ignored an abort from any rank that `--fault` had hit, on the ground that a frozen node could not reach it. So
  with injected faults the launcher did what the library should have. That exception is gone, and the new tests pause
  themselves.
- The audit's workload never aborts, and its ranks finalize when they are left out. The simulator has no launcher.
- Faults struck ranks in the middle of a stream of calls, which a woken rank fails in. It takes a rank that is paused between
  calls, with the next one's inputs all there, and that is quicker than its own service thread. A late success also has the
  exact result, so no check of results objects.

[left_out.rs](../tests/suite/failures/left_out.rs) looks only at what programs and launchers print.
