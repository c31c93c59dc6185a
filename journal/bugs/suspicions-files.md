# Suspicions about files and Fortran

| Suspicion | Outcome |
|---|---|
| A Fortran request on a section works on a copy | [Fixed](fortran-sections.md) |
| C++ streams, a late libgfortran and slow files are not saved; a buffer may be written twice | [Fixed](output-saved-while-in-use.md) |
| Other Fortran compilers' units are not saved | Open. gfortran is the only compiler that is tested |
| With `-static-libgfortran`, the unit of a statement in progress is not saved | [Fixed](static-runtimes-lost-output.md) |
| Ranks get a fixed time to save, unacknowledged | A rank that is saving blocks SIGTERM. The time until SIGKILL is the launcher's, and must be bounded |
| The parent of a new checkpoint directory is never synced | [Fixed](tidal-last-checkpoint.md) |
| Callbacks get a copy of `extra_state` | No fix is possible. The standard makes it an input, so a caller may pass an expression. Its address cannot be told from a variable's, and a callback would then write to a dead stack frame |
| gfortran 12 passes a wrong address for `p(4:1:-1)` after `p => cells%depth` | Reproduced without MPI, also for `p(2:3)` and `q => p(4:1:-1)`: the offset counts elements of 8 bytes, not cells of 16. The descriptor is a valid one of other memory, so no library can tell. docs/fortran.md says what to write instead |
