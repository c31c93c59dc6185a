# Pages that stay true, and a fair plot

## Commands
**Problem.** Nothing ran the commands in the pages, and a new page could add more.

Marking the blocks to run would let a forgotten mark pass. So [the test](../tests/docs/test_pages.py) takes every block for
commands unless it says that it is something else, and runs them in order in an empty home directory, from `make install`
on. A command that needs a cluster is scaled down by a short list of substitutions. Those that cannot run are listed
by their exact text, so changing one fails too. Code is not compiled from the page: it must be an excerpt of an example.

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
