# A store beside a long put failed the window

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** A target's thread cleared a word while a put of a constant array arrived. The error blamed the origin's buffer.

**Cause.** A single copy went straight into the window, and the guard's sum was taken from there. One branch of `copy_and_checksum` summed its destination too.

**Fix.** A put is fetched into a stage, and summed as it leaves that. The branch is gone.

**Test.** `a_store_beside_a_long_put_does_not_fail_the_window`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** One more copy, within the cache, for such puts, and for guarded data on processors without the fused kernel.
