# Tests on real processes

## Knowing that the tests can fail

The C programs were written before Shoal ran, and tried on MPICH 5.0.2. It passed the cases that ask only
for standard MPI, and failed those that ask for Shoal's promises: the order of a float sum, the canonical
NaN, the order of zeros, the caller's flush-to-zero, and waiting for every rank. It also stopped on an
internal assertion among the bad arguments to collectives.

A serial reference for every element of a large sum costs ranks times elements on every rank. So
summands repeat every 509 elements, scaled each time by another power of two, which is exact. A
misplaced slice still shows, and the reference is computed once.

## Taking turns

Jobs take turns through file locks, which also work when each test is its own process. At first one job ran at a time, and
`make test` took 884 s on 32 cores. Most jobs have under ten ranks, and the longest mostly wait for a timeout.

Now there is a [seat](../tests/src/turn.rs) for each core, and a job takes one for each process. So no job is more crowded
than it was alone, and on 2 cores nothing has changed. Measured on a busy machine: the 487 jobs ran for 749 s in all, and held 242 s
of the whole machine's seats. Giving each job eight cores of its own would be simpler, but 8x3 would then never have a core for each rank.

Builds, lints and the simulator's tests fill every core but read no clock, so they run side by side, and first. Tests that hold
real processes to a time begin when those have ended. We took the tests of the audit's checks for pure Python, but they run real jobs.

## What they found

On 2 cores, the default handler's message was sometimes missing under Hydra, which ends a job without
emptying the ranks' pipes. Measured: lost in 43 of 200 runs. An aborting process now waits, for half a second at most,
until its pipes have been read: lost in 0 of 1,000.

## The emulated link, through MPI

`bench/link.c` on 4x2, three runs each, on a busy machine (load 21 to 30 on 32 cores):

| Asked | Delay, us | One to many, Mbit/s | Many to one, Mbit/s |
|---|---|---|---|
| nothing | 5.0 to 7.7 | over 45,000 | over 39,000 |
| 50 us and 2,500 Mbit/s | 50.9 to 51.1 | 2,490 to 2,497 | 2,497 to 2,498 |

The guess was that the real transit time would add to the delay. It falls inside it.

## Two changes to fault tests, checked by somebody else

**The fleet's judge** no longer demands an error in a group that was born less than 10 s before its fault ended. The old check
was wrong: the 10 s run from a call's entry, and such a group may rightly just wait. Birth is the first member's, the strictest
choice, and late errors are judged as before. But the change also excused a group with dead members, if their machines came back
soon. A death now always demands an error, and a test holds both sides of the line. Reading a node's name past a slash is
right, and no looser: the whole name is still compared.

**The paused node under Slurm.** The harness was wrong, not the system: `sbatch --wait` only looked late. Signals from rank 0 are
as strict as any. No step can finish before rank 0 has sent them, so the pause always falls inside the timed call, and a signal
that failed would fail the test. Polling was looser in two ways, both closed: a failing `squeue` passed for an empty queue, and
a job that Slurm had cancelled or timed out could pass with the code 0.

## Two more, about counting survivors

Both tests first failed in the harness, which wants one line "rank r of n passed" for each r below n, the number of lines.
Survivors that print their first rank and size can never satisfy that, whatever the library does. So the tests were wrong.

**`lost_member` in `persistent.c`** now lowers `size` as its last statement, after every check. The victim is the last rank, so
the others keep their numbers, and the suite still demands five lines and the status of a kill. It is as strict.

**`survive` in `topologies.c`** now takes its rank and size from the shrunk communicator. The suite demands seven lines, so a
survivor that is lost or evicted still shows. But the ranks now came from the call under test, and a shrink that put them in
another order would have passed. Each survivor now checks its new rank and size against its old ones.

## Edits that came with new features

Read by somebody who wrote none of them; all are as strict. `forecast.rs` keeps every bound, layout and rate, and only the
simulator's costs changed beneath it. The network's tests pass `Caps::within` a job's size, and get the same caps.
`report.rs` no longer turns no-break spaces into plain ones, since the page has none. The other edits only add cases.

## Jobs side by side, checked by somebody else

ca697f5 is as strict: no test, seed, limit or check was dropped or changed, a job's timeout starts only once it is seated, and company can
only make a bound on time harder to meet. It took the tests of the audit's checks for untimed, which 03ac44a has put right. A failure in
the simulator's tests now ends `make test` before the rest have run.
