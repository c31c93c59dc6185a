# A trial of the proof

A model that wrote none of the code tried to break [the proof of a recovery](proof-of-recovery.md), with small programs in C, C++, Fortran and Python on three emulated nodes.
It read the code for weak places, and then swept the step of the fault over an interval. Each faulty run was held against a run without faults. About 350 combinations ran, most of them twice.

## Forgetful models that ended wrong, with status 0

| The model | Why the proof missed it | Now |
|---|---|---|
| Protects one of two levels, swaps them in each step, and commits after an odd number | The fresh pass lags by a step, and so matches at the 2nd, 4th and 8th change. Only the last look counted | Refused |
| Reads its forcing in every tenth step, or forgets something in an array that only the lost node changes | An array that stood still counted as proved | Refused |
| Packs its state just before each commit | The same | Refused, if two more commits follow |
| Keeps its step beside a wrong sum, in a large array, or as a real | Looks were paired by the counter's value | Refused |
| Protects a double as bytes, or has 20 timers | It passed for padding, or for erratic | Refused |
| Changes something once, and the fault comes right after a commit | Both passes of the rehearsal lack it | [Open](../tests/known/check_misses_forgotten_state) |
| Uses what it forgot only after the compared steps, or only on the lost node | No record has it | Open |
| Calls `move_alloc` in each step, on an array that it protected once with a count | The commit often finds the memory freed, but not always. What it holds then differs between fresh passes, which only causes a warning. One run ended on NaN | Open |
| Meets a fault right after its last commit, or resumes in a new job | Nothing is compared. The first gets a warning | Open |

## Right models that were refused

| The model | Now |
|---|---|
| Commits at the top of its loop, fills halos in its set-up, and has its step in a large array | Passes |
| Reduces a diagnostic in every third step since its own start, so a step's first call moves | Passes |
| Protects a diagnostic that only the output after a commit writes | Passes |
| Appends drifters as they arrive, and one sender is 20 ms slower except after a commit | Passes. See below |
| Copies unset cells from a work array into a protected one | [Open](../tests/known/unset_cells_fail_the_check) |

## Shaking harder

Eight passes agreed on an order of wildcards, since a delay of 2 ms never let the slow sender pass the quick one.

| The repeated passes wait | Of the drifters' runs |
|---|---|
| Up to 2 ms, at random | 7 of 8 were refused |
| Up to 250 ms in later passes, at random | 1 of the 48 runs with wildcards or threads still failed. A short record covers only two steps |
| The same, but in the order of the ranks and then its reverse, in the last two passes | None was refused, but one printed its result twice, since those passes run on |
| The same in the two passes before those | All 48 were right. Chosen |

Only a job with a race and a steady difference pays, by about a second of delays for each rank in each of five passes.
A sender that leads by more than the delays still gets a right model refused. To record which sender each wildcard matched would be exact, but would excuse every forgetful model whose order varies. It was not built.

## What held

- A forgotten generator was refused beside OpenMP and wildcards, with few calls, after a frozen node, after two faults, and with a fault as the others enter a commit.
- Fortran's form with no count followed `move_alloc`, assignments that allocate, swapped pointers and copied objects, also through a helper. A local pointer was refused at the commit.
- Python refused swaps and rebinding at the commit, or else the proof did: in lists, in slots and under other names.
- Halos received into protected arrays, loops of `MPI_Testall`, windows and sums over threads ended no job. No job started again without end.

**A wrong guess.** Moving the object that holds a followed array in every step seemed to give a wrong answer. The script had run its reference with another interval, at which the commit refuses that model.
