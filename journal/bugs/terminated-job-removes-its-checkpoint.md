# A model that stopped on SIGTERM lost its checkpoint

A lead of a model that wrote none of the code, reproduced by the author of the fix.

**How it showed.** A model handled SIGTERM by saving a checkpoint, leaving the loop and finalizing. The next job started from the beginning.

**Cause.** A job that finalizes with success was taken to have finished its work.

**Fix.** Shoal's launchers keep the checkpoint if they had passed on a request to end.

**Test.** `a_job_that_finalizes_when_asked_to_end_can_be_resumed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs), seen to fail without the fix.

**Cost.** A model that finishes in spite of the request leaves its checkpoint, and the next job needs it removed.
One that stops short for its own reason, or under another launcher, still looks finished. [The manual](../../docs/loop.md#checkpoints) says so.

**Two holes.** An independent trial found that neither `--timeout` of a wrapped job counted as a request, nor a signal that Slurm sends only to the tasks. Both now do (`a_request_to_end_keeps_the_checkpoint_however_it_comes`).
