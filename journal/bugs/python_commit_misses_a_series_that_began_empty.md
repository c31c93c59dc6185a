# Python's `commit` missed a dropped array that had been protected while empty

Found by a model that wrote none of the code, testing the resilient loop. It came from [an earlier fix](python_commit_refuses_an_empty_array.md). 8e622f71 has it too.

**How it showed.** A series began as `numpy.zeros(0)` and grew by `numpy.append`. Every commit succeeded, and a crash lost its confirmed steps.

**Cause.** Anything without bytes was exempt from the check.

**Fix.** An empty NumPy array is exempt only if nothing but the call to `protect` refers to it.

**Cost.** An empty array that something else holds just for that call, as in `protect(**{name: numpy.empty(0)})`, is called dropped. `None` works there.

**Test.** `python_refuses_an_array_that_a_restore_would_not_bring_back`.
