# Under PBS and LSF, a rank 0 on another node got an empty input

Cases: `batch_jobs_input_is_dropped`.

**Found by** a model that wrote none of the code, testing batch systems.

**How it showed.** `mpiexec -f hosts ./model < input` computed with the model's defaults, with status 0 and a warning.

**Cause.** Starters differ in what they pass on, so the agent of another node got no input at all.

**Fix.** That agent asks `mpiexec` for 8 KiB at a time, on the connection that carries its output. Input that cannot be read fails the job.
An independent trial then showed that a file must stay a file, or a model cannot seek in it, or read it again after a fault (`batch_input_file_arrives_as_a_pipe`). So the agent opens a file of the same name, length and time itself.

**Test.** `rank_0_gets_its_whole_input_on_another_node` and the three after it in [batch.rs](../../tests/suite/launch/batch.rs).

**Cost.** A round trip for each 8 KiB. A file that the other node does not see arrives as a pipe.
