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
