# A build with flags by hand lacks the plug-in, and can pass wrong elements

Found by [the matrix](../../tests/fortran/matrix). It is open.

**How it shows.** With `gfortran -IPREFIX/include`, the buffers that the plug-in would refuse give wrong data or crash. Of 977 such cells, 567 were right, 206 refused, 12 crashed gfortran, and 192 were wrong or crashed.
The matrix is mostly rare forms. 155 of the 192 are calls without an interface, and 111 of those keep an address.

**Tried and undone.** With the modules, the library knows that the plug-in did not run, so it refused every array of strings there. The descriptor of a misplaced `names(2:3)` differs
from that of a right `fixed(1:2)` only in its address (measured). An independent trial showed that this ends the usual `character :: buffer(100)` of `MPI_Pack`, which is far more common than the fault.

**Why it stays.** For the other faults, the buffers in doubt are all buffers: [the test](../../tests/known/flags_by_hand_pass_wrong_elements) passes an address that any right call might.
No library can tell: a broadcast of `row` under `associate (row => u(2, :))` and the valid one of `u(2, 1)` give the same object file, byte for byte (gfortran 12.2, `mpif.h`, `-O2`).

| Way | Outcome |
|---|---|
| A `libgfortran.spec` in the folder of `-L`, to add the plug-in | Tried. gfortran 12 does not read it |
| Refusing every such build | Not built. It would end every valid program that 8e622f71's manual let build so. And `mpif.h` cannot tell that case: other compilers use it, and so do models that paste it in with `cpp` before they call `mpifort` |

## Is it wrong without MPI?

Until now only one cell had been shown to be gfortran's own fault. [plain.c](../../tests/fortran/matrix/plain.c) puts plain external routines in place of the calls, which only copy the bytes that they are given.
Each wrong or crashed cell was built again with those (534e97cc, gfortran 12.2, measured). The list of the 192 had not been kept, so two samples stand for it:

| Cells by hand | The sample of `--axes 3 --sample 1` | One for every form, binding and call |
|---|--:|--:|
| Wrong or crashed with Shoal | 205 | 1,308 |
| Wrong or crashed without MPI too | 202 | 1,261 |
| An `associate` name for a polymorphic section, which no plain routine may take. A `print` of it is wrong too | 1 | 10 |
| A dummy `type(*) :: d(*)`. It does not compile either way, and the matrix took that for a crash | 2 | 10 |
| `MPI_REAL` under `-fdefault-real-8`, which has no counterpart without MPI | 0 | 3 |
| **Right without MPI** | 0 | **24** |

The 24 were one form: a string that a function points to, through `use mpi` or `use mpi_f08`. If a dummy `buffer(..)` has the attribute `target`, gfortran passes such a string's bare address in place of a descriptor.
The library read the text as a descriptor, and crashed. None gave wrong data.

Dropping `target` was not tried: it tells the optimiser that a call may keep the address. The library now refuses what is not a well-formed descriptor, and names the cause.
A string followed by bytes that look like a descriptor would still crash.

The matrix now excuses a wrong buffer only if it is not right with plain.c either.
