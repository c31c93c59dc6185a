# A commit crashed if one file was open on two units (a regression)

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** With no fault, a commit died of SIGSEGV while another thread wrote to a string.

**Cause.** [The search for the second unit](commit-flushes-one-of-two-units-of-a-file.md) calls `FNUM`, which crashes for a unit that internal I/O has left over.
It kept those out of its way by opening all free numbers, and so missed one that another thread was using.

**Fix.** The search opens nothing. A leftover unit was never opened, so `INQUIRE` gives its `SHARE` as `DENYRW`, and it is skipped.

**Test.** `a_commit_with_one_file_on_several_units_outlives_another_threads_internal_write` in [streams.rs](../../tests/suite/recovery/streams.rs). Its job was seen to crash without the fix.

**Cost.** The search also skips a unit that is opened with `NEWUNIT=` and the extension `SHARE='DENYRW'`. That matters only if the program breaks its own request, and opens that file again.
