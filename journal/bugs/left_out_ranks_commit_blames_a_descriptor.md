# The commit of a rank that was left out blamed a descriptor (a regression)

Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** The rank was ended for "Bad file descriptor", though it had asked for error codes.

**Cause.** Shoal had [taken its files away](left-out-rank-appends-its-stale-buffer.md), and a commit that cannot write is fatal.

**Fix.** A commit that fails returns the exclusion, if there is one.

**Test.** `the_commit_of_a_rank_that_was_left_out_returns_that_fault` in [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix.

**Cost.** None.
