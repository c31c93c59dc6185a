# Protected arrays that move

**The problem.** `MPIX_Checkpoint_protect` kept an address. Models swap their time levels, and `move_alloc`, `matmul` and NumPy's `a = a + b` move arrays.
A commit then saved the wrong memory, and the answer after a recovery was wrong with status 0: 786432 for 3145728 in [the first report](bugs/moved-protected-arrays.md).
The only remedy took two calls for each array, the first with a count of 0, and nothing told a model that it needed them.

## What was chosen

| Language | Safe form | Why it cannot go stale |
|---|---|---|
| Any | Protect the name again before each commit | A later use of a name restores nothing, so one routine serves at the start and before each commit |
| Fortran | `MPIX_Checkpoint_protect(name, array)`, for an allocatable or pointer array | gfortran passes the variable's own descriptor, which is read at each commit |
| C, C++ | `MPIX_Checkpoint_follow(name, locate, context)` | The library asks. Fortran's form is built on it |
| Python | `commit(now=now, ...)` | As Rust's commit always was |

A program in the old form that moves an array is caught by [the proof of a recovery](proof-of-recovery.md).

## What else was weighed

- **Making Fortran's old form safe.** A dummy `type(*) :: buffer(..)` gets a copy of the descriptor. Only an `allocatable` or `pointer` dummy gets the original, and that cannot be `type(*)`,
  so there are 24 specific procedures. A generic cannot tell an allocatable from a plain array, so the new form needs other arguments.
- **Naming the arrays again in Fortran's own commit.** That needs no call in C. But a model whose commit is made from C would silently save stale memory.
- **The new form in `mpif.h`.** Under `-freal-4-real-8` two specifics become the same, and that file has no preprocessor. It names its arrays again instead.
- **Following Python's variables.** `commit` can see that the variable `now` holds another array, and could save that one. But a valid model may swap its names by the parity of its step after the restore,
  and would then be swapped twice, silently. So `commit` refuses, and names the remedy. It looks only at variables, attributes and entries that have the array's own name. A loop's variable that happened to hold the array would give false refusals.
  The valid model above is refused too, if its variables have the arrays' names. It has to give those arrays to `commit`.

## What naming again cost

A second use of a name used to be an error, which caught a line that was copied and not edited. That is still refused if no protected array's first 256 bytes have changed since it was restored, because the model cannot have stepped.
The route by a count of 0 still works, for an array that really moves before the first step.

## A wrong guess

The first search for Python's variables walked up into the module's own frames. It found its own table of arrays there, under the right names, and so never saw a swap. The test of the refusal showed that.
