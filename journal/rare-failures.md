# Hunting rare failures of the tests

## The problem

Three full runs of about 2,800 tests each had one or two failures, and never the same. Running a failed test again shows nothing, so the causes had to be found.

## The hunt

The tests of real processes were looped in random order, on 16 cores at a load of 100 to 250 for the most part. That was 4,274 runs of 1,363 tests (measured). Jobs of a thousand ranks were left out.
A loop must not start under `nohup`, since one test needs `SIGHUP`.

| Failure | How often | Cause | At fault |
|---|---|---|---|
| A held hook wrote after the job's end | 2 runs | [The launcher woke it](restarts.md#holding-the-hook) | The product |
| A move was not announced | 2 runs | [Its reason left with the old keepers](moves.md#wrong-guesses) | The product |
| A link fell back to TCP again after it had healed | 8 of 120, in a loop of its own | [A stale detour](bugs/stale-detour-undoes-a-return.md) | The product |
| A Fortran model recovered from a later checkpoint than meant | Only in a full run | It killed its keeper, and ran on until the signal for that came. One Python model did so too | The test |
| A stalled collective write succeeded though a rank had crashed | 1 run, in a later loop | That rank had done its part, and the news had yet to come. The test now waits for it | The test |
| 100 crashes took over 400 s | 1 run, at a load of 480 | It was still getting on | The machine |

Three of the six were bugs of the product, which a retry or a looser assertion would have hidden. A program that stages the loss of its keeper must kill itself next, or pause.

## Left alone

- **The order of the tests.** Those that hold an error to 10 s passed at several times the load of a full run, so there was no case for giving them cores of their own.
- **The tests of `shoal status` on a deadlock** must look before the job reports it, after 20 s. The small one takes 4 s in all.
- **The tests of saving** kill a node after 5 s, and assume three small commits by then. None failed.
