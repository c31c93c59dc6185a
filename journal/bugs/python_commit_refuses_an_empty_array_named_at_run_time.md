# Python's `commit` calls an empty array dropped if its name is a variable (a regression)

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/python_commit_refuses_an_empty_array_named_at_run_time) is expected to fail. No fix has been tried.

**Symptom.** After `protect(**{name: numpy.empty(0)})`, the first `commit()` raises "the program has dropped the array", and the job fails. `protect(levels=numpy.empty(0))` works.

**Promise.** P108 (a count of 0). The changelog excepts an array that "was made in the call". Its step, to protect `None`, works.

**Cause** (read). `protect` (mpi/python/shoal_checkpoint.py) counts references to tell whether the program holds the array. The call's own temporary dictionary is one more, and is gone by the commit.

**Suggested fix.** Let the first commit decide: an empty array that is unshared by then stands for `None`. Or name this form in the changelog.

**Last release.** It runs there, and at b691b076. It came with 9a1ae942.
