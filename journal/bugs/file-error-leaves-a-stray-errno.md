# NetCDF reported a missing parallel file as "Bad file descriptor"

Cases: `failed_file_open_leaves_a_stray_errno`.

**Found by** a model that wrote none of the code, testing MPICH's packages.

**How it showed.** A model that starts cold without a restart file ended instead.

**Cause.** NetCDF reads `errno` after a failed open, and the library's later system calls had changed it.

**Fix.** An error of a file's class sets `errno` as its call returns, on every rank.

**Test.** The case `mistakes` of [files.c](../../tests/programs/files.c).

**Cost.** None.
