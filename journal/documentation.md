# Pages that stay true, and a fair plot

## Commands
**Problem.** Nothing ran the commands in the pages, and a new page could add more.

Marking the blocks to run would let a forgotten mark pass. So [the test](../tests/docs/test_pages.py) takes every block for
commands unless it says that it is something else, and runs them in order in an empty home directory, from `make install`
on. A command that needs a cluster is scaled down by a short list of substitutions. Those that cannot run are listed
by their exact text, so changing one fails too. Code is not compiled from the page: it must be an excerpt of an example.

## The README's two commands on a fresh machine
**Problem.** They had only been run where everything was installed, and on 32 cores.

We made a minimal Debian 12 root with mmdebstrap, added Rust 1.95, `make`, `gcc` and the certificates that Cargo needs, and
confined it to 2 cores. Measured once, while other work shared those cores:

| | Minutes |
|---|--:|
| `make demo`, as a user who is not root, with nothing built | 3.5 |
| Then `make test`, as root: 79 packages, lints, two Pythons | 2 |
| Building the tests | 9 |
| The simulator's tests | 18 |
| The other crates' tests, and those on real processes | 11 |
| The pages, the audit and the fleet's rehearsal | 3 |
| mpi4py's tests | 6 |

The demo worked at once. `make test` had two faults. It did not install what it needs, though the README offers it as the second
command, so now it does. And a minimal Debian has no `mount`, which failed all six tests under Slurm and ended the run. They passed once
`tests/install.sh` had got it, and the last two rows were then run by hand. No other test failed. The slowest error in the audit came after 7.1 s.

Not tried: `make test` as a user who is not root. For aarch64 the workspace passes `cargo check`, and has never been run.

## The plot
Times run from 0.1 us to 0.5 s, so it shows ratios, on a logarithmic axis: a loss is as long as a win of the same factor.
The rows are our choice. They include each kind of loss that the journal knew of, so their count says nothing.

The first plot was of **one run** of each library, emulated, with the code of 1f61686. Two attempts before it gave no
figures: the peers, which spin, did not finish, most likely because a compiler was running beside them. Its rows against
earlier figures for the same things, as speed-ups over the best peer:

| | That run | Earlier |
|---|--:|--:|
| Step during a transpose, 8x3 | 6.87 | [7.68](speed.md) |
| Longest stall during it | 1.53 | 11.2 |
| Step alone | 0.97 | 1.17 |
| Step alone, 4x64 | **1.12** | **0.78** |
| 8 MiB reduce, 8x3 | 0.52 | 0.52 |
| Latency of 8 B, 1x2 | **0.54** | [**1.17**](short-messages.md) |
| Stream of 8 B | 0.69 | 0.62 |
| Halo of 8 B, 1x16 | 0.47 | 0.59 |

So one run can turn a loss into a win, and the reverse. `make compare` takes three. The 8 KiB sum on 8x3 lost at 0.71, which we
had not recorded before, and have not explained.

## A README for newcomers
**Problem.** Known issues took 3,854 of the README's 4,665 words, and installing began at line 145. Its figures were of four old commits.

The issues moved to [a page of their own](../docs/known-issues.md), sorted by cause, and a test holds the README under 900 words.

**The plot left the README.** [It](compare.svg) and [its runs](compare.json) are of 00ac03d, before [the mends](cost-of-the-mends.md). It also flattered Shoal twice: its first row
compared steps during a transpose, in which the peers all but stop, and the peers ran unbound, without CUBIC being selected. [The benchmarks](../bench/README.md) now give 0.1.0 against tuned peers, for fixed work.
`make compare` cannot make that table yet, and writes to `build/`.

Figures that left the pages, because they were not taken again:

| Figure | Commit |
|---|---|
| [The simulated main job](forecast.md): 252 us alone, 569 us during a transpose of 312 ms | 34ec6f8, 160578e |
| [Three runs at full size, and three faults](real-machines.md#with-the-second) | bc290a1 |
| Shared memory of 7 to 60 MiB a node | 046920e |
| 72 to 143 KiB of address space for an idle communicator | 617afbf |
| A receiver of 8,191 senders held 1.8 MiB. In the engine alone, 32,767 added 1.4 MiB | b1ceed1 |
| A small job ran with `ulimit -v` at 256 MiB, and not at 200 | be9624f |

The simulated peaks of control packets stay in [the design](../docs/design/failures.md#200-packets-a-second). They were taken at 352bfea, aa11689, cb9e2ca and 5997248.

**The README named too old a Rust.** Its commands were tried in a minimal Debian 12 root with only `make`, `gcc`, `libc6-dev`, Rust and a local copy of the crates.
Rust 1.89 refuses the Fortran crate's constants that refer to mutable statics. With 1.90 the installation, the examples and `make demo` worked. Nothing in CI builds with the oldest version.

**Tried again** in a fresh Debian 12 root with `make`, `gcc`, `libc6-dev`, certificates and the current stable Rust: the installation, `mpicc`, `mpiexec`, `make demo` and both `shoal run` lines worked.
Of `make test`, only a part was run there: its installer, and then the 171 quick tests on real processes, from a build made outside. All passed.

## A manual of half the length
**Problem.** At 534e97cc the README, `docs/` and the changelog had 60,591 words. The README was 88% known issues, and showed no code and no output. The changelog was a diary under 31 headings, and contradicted itself on the cost of an agree. The guides reached their corner cases on the first screen, and the design pages transcribed the code.

| Option | Verdict |
|---|---|
| Shorten each page in place | A newcomer still meets the rules before the task |
| Drop the corner cases | Programs rely on them, and 534e97cc is released |
| A guide without corner cases, and the rules in pages of reference | Taken |
| Keep the long design pages, outside `docs/` | It would meet the budget and help nobody. Two of their sentences were already untrue, since nothing holds prose against code |

| Old text | Now in |
|---|---|
| The README's known issues | [One table](../docs/known-issues.md). Related entries share a row, and each test has the details |
| The promises' corner cases, and topologies | [rules.md](../docs/rules.md) |
| Recovery by hand, outages, finalizing | [by-hand.md](../docs/by-hand.md) |
| Spares, joining, launchers | [spares.md](../docs/spares.md) |
| Diagnosing: output, statuses, signals | [exit-status.md](../docs/exit-status.md) |
| Porting, and coming from other libraries | [first-job.md](../docs/first-job.md), [speed.md](../docs/speed.md), [porting.md](../docs/porting.md) |
| The changelog's changes to features that 0.1.0 lacked | Those features' pages, as rules. Upgrade steps that no refusal would reveal stay |
| The design pages' timers and special cases | The code's `limits.rs` files and headers. The long pages are in 534e97cc |

**How we checked that no rule went.** A script listed every quoted name, and every figure with a unit, that an old page of the guide or reference had and no new page has. We read the old pages against the new ones too. That put back about thirty rules that the first draft had lost.
What stays out is old measurements, samples of output, and the inner workings of `shoal status`, the report and the saving of output.

**A wrong guess.** The first draft dropped the cost of an agree, a millisecond for each node, since the changelog said that it had gone. The faster vote [had been deleted](quick-votes.md), so it was true.

**What is not Shoal's.** Eight known issues also go wrong with no MPI, or cannot be told. [Small programs](../tests/docs/test_without_mpi.py) now show that for each but the reused job name, which has an argument. Their cases stay in `tests/known`, so that we hear if one begins to pass.

Tests hold the budgets of words, the README's known issues against the table, and the output that the pages show against the real one.
