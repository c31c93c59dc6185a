# A commit confirmed records that were still in a pipe

Cases: `commit_leaves_records_in_a_pipe`.

**Found by** a model that wrote none of the code.

**How it showed.** 16 of 30 plots never appeared, with status 0.

**Cause.** The commit only filled the pipe, and the recovery killed its reader.

**Fix.** A commit refuses a pipe that a process of the model's has as its standard input, or has opened by name. Waiting for it to drain would prove nothing, since the reader has buffers too. Other pipes, as of a pool of workers, pass.

**Test.** `a_commit_refuses_a_pipe_to_the_models_own_child` in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** A model that keeps such a pipe open must now close it before each commit, even if the child only answers questions. Each commit reads its threads' lists of children.
