# Python's `commit` called an empty array dropped

Found by a model that wrote none of the code, testing the resilient loop. It was a regression.

**How it showed.** After `protect(series=numpy.empty(0))`, the first commit failed.

**Cause.** Only an empty `bytearray` or `array` was exempt from that check.

**Fix.** Anything without bytes is, since it cannot go stale. That [went too far](python_commit_misses_a_series_that_began_empty.md).

**Test.** `python_refuses_an_array_that_a_restore_would_not_bring_back` protects two such arrays.
