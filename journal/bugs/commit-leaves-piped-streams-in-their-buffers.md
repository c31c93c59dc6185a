# A commit left the text for a pipe in its buffer

Found by a model that wrote none of the code, testing the clients.

**How it showed.** The lines that a rank had written through `popen` before a confirmed checkpoint were lost in its crash, with status 0.

**Cause.** Only the streams of regular files were flushed.

**Fix.** Every stream that holds text for a descriptor is flushed.

**Test.** `a_commit_writes_out_a_stream_that_leads_to_a_pipe`, in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** A commit waits for a pipe that is full, and fails if its reader has gone.
