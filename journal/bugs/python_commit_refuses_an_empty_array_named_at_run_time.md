# Python's `commit` called an empty array dropped if its name was a variable (a regression)

Found by a model that wrote none of the code.

**How it showed.** After `protect(**{name: numpy.empty(0)})`, the first `commit()` raised "the program has dropped the array".

**Cause.** `protect` counts references to tell whether the program holds the array, and took the call's own dictionary for the program's.

**Fix.** The count is compared with that of an object which is passed in the same way.
Letting the first commit decide was rejected, since it would miss [a series that grows](python_commit_misses_a_series_that_began_empty.md) before that commit.

**Test.** The ways `unpacked` of `python_refuses_an_array_that_a_restore_would_not_bring_back` in [rollback.rs](../../tests/suite/recovery/rollback.rs). The valid one was seen to fail without the fix.

**Cost.** None. An empty array in a variable that is then rebound is still refused, since that series does just the same.
