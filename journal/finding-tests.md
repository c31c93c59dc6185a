# Tests that can be found

**Problem.** A review of 534e97cc found four things.

- The README's `make test` failed in a fresh clone. Two of its tests needed an mpi4py that only `make long-tests` built. CI ran both in one pass, and so never saw it.
- The cause was that the Makefile picked long tests by words in their names, such as `gibibyte` and `python_example`. `so_does_revoking_an_intercommunicator` has no such word.
- 120 files of tests lay in two folders, under names such as `seals`, `loans` and `miscarriages`.
- The Makefile had 53 targets, and the only build of the library was the release, which takes minutes after any edit.

All times here are **measured once, on a shared machine** with a load of 20 to 130 on 32 cores. So trust the processor seconds, and not the wall time.
One attempt on a quiet machine gave nothing: it ran six builds under one time limit, and had put their times in a file that went with the machine.

## Marking long tests

| Option | Verdict |
|---|---|
| Words in the name | What we had. Nothing beside a test says that it is long |
| `#[ignore]` | It already marks the trials that CI leaves out, and nextest cannot filter by its reason |
| A test program of its own | It would compile the engine's generic code once more, and part each subject in two |
| A module named `long` | Chosen. `#[path = ""] mod long { mod spares; }` marks a file where it lies, and `mod long` at a file's end marks a few tests |

Three whole programs are long by their names: `endurance`, `launcher` and `flood`. The launcher's tests start each other by name, so they were not wrapped.

`tests/suite` now has eight folders, and the simulator's tests six. `git log --follow` finds each file's old name. Older entries of this journal have the new paths, but still the old names of modules and targets.

## No test was dropped

Nextest listed 2,586 tests at 534e97cc, and 2,622 at d4298f35. Both have 55 that are ignored, and 12 doc tests besides. Compared by the name of the function:

| | Tests |
|---|---|
| Gone | The longest proof, which was split. Four tests of checkpoints, which 8187db72 replaced when the last checkpoint began to stay |
| From quick to long | The two that need mpi4py |
| From long to quick | Six short proofs of plans |

The proof of every algorithm on 1 to 70 ranks took 1,389 processor seconds. It is now eight tests, by kind of collective and range of ranks.
Each count of ranks keeps its generator of random numbers, so the cases are the same. The part up to 16 ranks takes 16 s, still meets every algorithm, and is a quick test.

## One build of the test programs

CI now runs `make test` by itself, and then the rest. With the old profiles, that would have built every test program twice. Processor seconds for the simulator's tests, without incremental builds:

| Profile | Build | 3,000 seeds of faults | Proofs to 16 ranks | Overlapping calls |
|---|--:|--:|--:|--:|
| Level 2, with line tables and LTO inside each crate (CI's until now) | 759 | 138 | 16 | 14 |
| Level 1, no LTO (that of `make test` until now) | 412 | 214 | 24 | 21 |
| Level 2, no LTO, 16 code units | 467 | 181 | 16 | 17 |
| Level 2, no LTO, 4 code units (**chosen** for both) | 521 | 162 | 15 | 16 |

So CI's build is a third cheaper, and its simulations up to a sixth dearer. The long simulations no longer hide behind the release build, but run beside the linters and the build of mpi4py. No timeout of a test was changed.

## A clean machine

`make test` ran at d4298f35 in a fresh clone, in a minimal Debian 12 from `debootstrap` with only `make`, `gcc`, `libc6-dev`, `sudo`, certificates and Rust 1.95. The user was not root.
It took 17 minutes on 12 shared cores, and 96 minutes of processor time. 1,240 of 1,241 tests passed, and all doc tests. The other still expected no checkpoint after a finished job, and its replacement passed there.
It showed no other hidden need. Rust 1.90 was not tried, though no crate that was fetched asks for more than 1.89.

## A build for work on Shoal

`make draft` is the release at level 2, with no LTO and no debug information, built incrementally. The edit was one line in the engine's loop of progress, which is generic and inlined, and so about the worst case.

| Seconds | Processor | Wall |
|---|--:|--:|
| `make` after the edit | 1,016 | 350 |
| `make draft` after the edit | 170 | 55 |
| `make draft` from nothing | 754 | 125 |
| `make check` from nothing but a draft, with 10 jobs | 2,235 | 309 |
| `make check` after the edit, with 12 jobs | 1,987 | 281 |

That `make check` built the draft and the tests in turn, in 52 and 115 s. With over 16 cores it builds them side by side, so about three minutes is an **estimate** for 32 quiet ones.
In a second draft after an edit, 45 of 60 s went to the crate `shoal-mpi`. Its generated entry points are one module, so dealing them out to several is the next thing to try.
How much slower a draft runs was not measured. Timings need the release.

## Where the targets went

`tests/run` lists the trials. Each is a shell function, whose comment is its entry in the list, and options replace make's variables: `make soak SOAK='--replay 7'` is `tests/run soak --replay 7`.
What must be built only once stays with make, in `tests/tools.mk`. These changed their names:

| Was `make` | Is |
|---|---|
| `network-tests`, `rdma-tests`, `mpi4py-tests`, `fft-tests`, `io-tests` | `tests/run network`, `rdma`, `mpi4py`, `fft`, `io` |
| `rma-tests`, `solver-tests`, `package-tests`, `mount-tests`, `trials` | `tests/run one-sided`, `solvers`, `packages`, `mounts`, `mended-bugs` |
| `calls`, `settings` | `make pages` |
