# A trial of the restored tests, an oracle and five mends

A model that wrote none of it read the changes, and tried the mend of standard input on real processes. It ran none of the changed tests.

## A wrong answer was left

[The mend of piped input](bugs/set-up-gets-the-steps-input.md) holds while rank 0's keeper lives: three such jobs were refused, one of them after two faults.
A spare that becomes rank 0 does not know how far the lost set-up had read. Its own set-up gets a line that the steps had used, and is refused only if the steps then read or poll again.
A model that does not ended with status 0 on 14 for 7, in three runs of three, and before the mend too. It has been [mended since](bugs/set-up-gets-the-steps-input.md#on-a-spare).
The set-up's place in the pipe must outlive its node, in the checkpoint or in the keepers' records. Cutting the record short once steps have read would not do, since the line may be in it before any step runs.

## Are the tests as strict?

| Test | Verdict |
|---|---|
| The oracle of revocations | **Sound.** It excuses only a revoker that was killed by the time of its entry. The simulator drops a report only if the end came strictly before it, but publishing takes time, so a tie is dropped too. Its seed may come to have another history, and would then show nothing. No planted bugs were run |
| Three faults in `saving.rs` | As strict. The assertions are the same, and the fault comes sooner after the last commit. They now come by signals, so these tests no longer pass through `--fault` |
| The stalled aggregator | Stricter: both orders run, the data are read back, and a failed check in a rank now fails the test |
| `passes_on` and every shape | Stricter. Each case between nodes runs twice, which CI pays for |
| The Fortran and Python models that kill their keepers | Stricter than at the last change, and the fault cannot move |
| Three deadlocks in `status.rs` | The same assertions, with a race removed |
| A rank that stays away from bundles | Stricter: about 1 ms where it allowed 1 s, with one-way edges and nonblocking calls |
| `matmul` on an array with a count | Weaker than a test that demands the right sum, since it accepts a refusal. The known issues say so |

## The code, by reading

- Bundles take an unguarded call for a blocking one. The library's own unguarded nonblocking calls make no exchange, so that holds today, and nothing enforces it.
- SIGTERM now ends keepers without a quorum, even if the model handles the signal and the outage would have passed. The checkpoint is saved first, and the changelog says so.
- Nothing was found in the excuse of a frozen reserve, the borrowed file or the count of nodes at start-up.
