# A unit that a pass had read to its end was not watched after a recovery

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A table was opened before the loop for reading and writing, and each pass read all of it. After a crash the survivors read nothing. The result was 200 for 300, with status 0.

**Cause.** Any writable file whose place was its end counted as output.

**An attempt that was undone.** Such a file was parked unless it had changed. A tester then showed that a model which reads a history to its end and adds a record got a stray byte in that file
(`recovery_puts_a_stray_byte_into_a_history`), or was refused (`appending_to_a_rewound_history_fails_after_a_recovery`). Both were right before. Parking it just at its end would be harmless,
but a read there cannot be told from a rewind and a read of the whole.

**Test.** [The case](../../tests/known/unit_that_was_read_to_its_end_is_not_watched) is expected to fail. `a_stream_that_was_read_to_its_end_may_be_appended_to` in [streams.rs](../../tests/suite/streams.rs) holds the history.
