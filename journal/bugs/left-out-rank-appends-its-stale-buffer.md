# A rank that was left out appended its stale buffer

Case: `left_out_rank_appends_its_stale_buffer`. Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** A paused rank woke after a spare had taken over its series. Five lines appeared twice, and the status was 0.

**Cause.** Its ending wrote out all streams, though it knew that it was left out.

**Fix.** As soon as a call in a pass, or the loop itself, fails for that reason, each writable regular file's descriptor is replaced with one that refuses every use.
Standard output and error only lose C's buffer.

**Test.** In [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix: `a_rank_that_was_left_out_writes_no_buffer_as_it_ends` and `a_rank_that_was_left_out_writes_no_buffer_as_it_closes_its_stream`.

**Cost.** Such a rank loses what it has buffered since its last commit, even in a log of its own. So does one that has lost the majority, since it cannot know whether others go on.

**A second way in.** CI found it, when the second of those tests failed on a loaded machine. With 40 jobs and 30 busy loops on one core, 8 jobs wrote five lines twice.
The woken rank first read the old news of its own silence. Its call returned that, and it closed its stream before it heard that it was left out.

**Second fix.** The files no longer depend on which error a call returns. Whichever thread learns of the exclusion gives them up, so that also happens while the program computes, and in Rust's loop.
For 5 s after a pause of 6 s or more, a fault in a pass is returned only once the rank knows whether it is a member.

**Its tests.** `a_rank_that_wakes_to_an_older_error_writes_no_buffer` and `a_rank_that_was_left_out_loses_its_files_while_it_computes`, whose jobs were seen to fail without it, and `a_rank_in_rust_that_was_left_out_writes_no_buffer_and_the_world_outlives_the_loop`.

**What was left.** A rank that writes before it can know. A pause may fall just before the program's own `write`, and no code of the library's then runs in between.
A rank that is still cut off cannot tell that from an outage, after which it needs its files.
Only something outside the process could stop that write. Its launcher is frozen or cut off with it when the fault is the node's, and POSIX lets no process take an open descriptor from another. So no fix seemed possible for a node's fault. That was mistaken: a kernel timer can do it, and [the gate](../gate.md) has replaced all of the above.
