# A job that stops at a signal to its models counted as finished

Cases: `job_whose_models_were_signalled_counts_as_finished`.

**Found by** a model that wrote none of the code, testing the mends of saving.

**How it shows.** `killall model` makes the models save and stop in good order. The folder becomes `finished-*`, so a next job that forgets `SHOAL_RESUME` starts afresh, and removes that checkpoint.

**Cause.** Only a keeper notes a warning, and this one passes it by.

**Fix.** In a job with a directory, the first protect and each commit [wrap the program's handlers](../../crates/program/src/exit/heeding.rs) of SIGINT, SIGTERM, SIGUSR1 and SIGUSR2, once each. The wrapper leaves the sender on the keeper's page.
A signal that the model sends itself does not count, and nor does a launcher's, which the keeper judges itself: Hydra sends SIGUSR1 at each crash.
The other option was that no fresh job ever removes a finished one's checkpoint. That needs no detector, but a daily forecast would fill its disk.

**Test.** `nor_does_one_whose_models_alone_were_signalled` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** Up to four system calls in a commit. A model that is sent SIGUSR1 for another purpose, and runs to its end, leaves an unfinished run, as it already did if its keeper got the signal.

**Still open.** [`sigwait` and `signalfd`](../../tests/known/job_that_takes_its_signal_by_sigwait_counts_as_finished) run no handler. A handler that replaces a wrapped one is missed too.
