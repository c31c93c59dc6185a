# A job that stops at a signal to its models counts as finished (open)

Cases: `job_whose_models_were_signalled_counts_as_finished`.

**Found by** a model that wrote none of the code, testing the mends of saving.

**How it shows.** `killall model` makes the models save and stop in good order. The folder becomes `finished-*`, so a next job that forgets `SHOAL_RESUME` starts afresh, and removes that checkpoint.

**Cause.** Only a keeper notes a warning, and this one passes it by.

**Left to try.** Shoal stands in for `sigaction` already, and could wrap the program's handlers to note that one has run. That misses `sigwait` and `signalfd`. Or no fresh job ever removes a finished one's checkpoint, which costs disk and needs no detector.

**Test.** [A known issue](../../tests/known/job_whose_models_were_signalled_counts_as_finished).
