# `MPI_Finalize` did not always warn of a message that was never received

**Found by** the project's own test, which failed once.

**Cause.** The warning was made when the call ended. If that took longer than a beat, the communicator had retired and dropped its messages.

**Fix.** The message is noted before its communicator retires.

**Test.** `finalizing_warns_only_of_a_forgotten_request_or_message` in tests/suite/diagnosis/debugging.rs now also has a rank come a second late.
