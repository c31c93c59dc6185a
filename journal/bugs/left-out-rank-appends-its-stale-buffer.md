# A rank that was left out appended its stale buffer

Case: `left_out_rank_appends_its_stale_buffer`. Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** A paused rank woke after a spare had taken over its series. Five lines appeared twice, and the status was 0.

**Cause.** Its ending wrote out all streams, though it knew that it was left out.

**Fix.** As soon as a call in a pass, or the loop itself, fails for that reason, each writable regular file's descriptor is replaced with one that refuses every use.
Standard output and error only lose C's buffer.

**Test.** In [streams.rs](../../tests/suite/streams.rs), seen to fail without the fix: `a_rank_that_was_left_out_writes_no_buffer_as_it_ends` and `a_rank_that_was_left_out_writes_no_buffer_as_it_closes_its_stream`.

**Cost.** Such a rank loses what it has buffered since its last commit, even in a log of its own. So does one that has lost the majority, since it cannot know whether others go on.

**Not covered.** A rank that writes before it knows: it wakes in its own code, or with the SIGTERM that ends a failing job. Nor is the Rust interface's loop covered.
