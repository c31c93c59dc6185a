# A forked child gets SIGSEGV, with no word of why, if the rank has no free descriptor

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/forked_child_crashes_without_a_free_file) is expected to fail. No fix has been tried.

**Kind:** a crash with no fault. New in 2863e0e2; the last release runs it right.

**Promise:** P158. docs/windows.md lists when a child can only read, and this is not among the cases.

**What happens:** A rank at its limit on open files forks a helper, which stores in a shared window. The helper dies of SIGSEGV, its result is missing, Shoal prints nothing, and the job's status is 0.
A daemon's usual `closefrom(3); fork()` ends likewise. That one is documented, but just as silent.

**Control:** Descriptors are free.

**Cause** (read): `Offspring::enrol` must open a file. If that fails, `after_fork_in_child` makes the windows read-only.

**Suggested fix:** Have the child close one of Shoal's own descriptors first, as it has no use for them. Print a line when stores are forbidden.
