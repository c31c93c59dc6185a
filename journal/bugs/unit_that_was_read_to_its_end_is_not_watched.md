# A unit that a pass had read to its end was not watched after a recovery

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A table was opened before the loop for reading and writing, and each pass read all of it. After a crash the survivors read nothing. The result was 200 for 300, with status 0.

**Cause.** Any writable file whose place was its end counted as output.

**An attempt that was undone.** Such a file was parked unless it had changed. A tester then showed that a model which reads a history to its end and adds a record got a stray byte in that file
(`recovery_puts_a_stray_byte_into_a_history`), or was refused (`appending_to_a_rewound_history_fails_after_a_recovery`). Both were right before. Parking it just at its end would be harmless,
but a read there cannot be told from a rewind and a read of the whole.

**Fix.** A sequential unit stays where it is, and is [watched](parked_unit_that_is_rewound_at_its_end.md). The commit fails only if its first use was a read.

**Test.** `a_unit_that_was_read_to_its_end_is_watched` in [streams.rs](../../tests/suite/recovery/streams.rs), whose job was seen to fail without the fix. `a_stream_that_was_read_to_its_end_may_be_appended_to` and `a_watched_unit_may_be_closed_or_appended_to` hold the history.

**Cost.** A model that follows a growing file of commands on such a unit, and never rewinds, is now refused after a recovery. Its first use is also a read at the end.

## Still open

Two kinds of file that can be written are [not watched](../../tests/programs/writable_table.c). Moving them was tried twice, here and [for a file that has grown](input_that_has_grown_is_not_parked.md), and damaged files both times.

- **A unit with stream access**, if it stands at its end or its file has changed. The runtime skips a `POS=` that names the present place, so a valid read looks like one that sets none.
- **A C stream**, in those cases or if it is rewound at a false end. glibc aborts a process that gives a stream another table, and would put output in [the page that shows a read](closing_an_input_fails_a_recovered_model.md).
