# A recovery did not close unit 6

Case: `recovery_leaves_unit_6_open`. Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** Each pass connected unit 6 to a log. After a crash the log had 55 lines for 30. With `status='replace'` the survivors died.

**Cause.** Units 0 and 6 were skipped by their numbers, whatever they were connected to.

**Fix.** They are closed like any other, and get their standard stream back, as in a spare. For that the unit is opened on a device, whose descriptor is then replaced.
Opening `/dev/stdout` would fail for a socket, and overwrite a file.

**Test.** In [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix: `a_recovery_gives_a_standard_unit_its_stream_back`.

**Cost.** A program that opens unit 6 only in its first pass prints to standard output after a recovery. It must open it in every pass, or before the loop.
