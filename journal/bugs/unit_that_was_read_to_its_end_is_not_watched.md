# A unit that a pass had read to its end was not watched after a recovery

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A table was opened before the loop for reading and writing, and each pass read all of it. After a crash the survivors read nothing. The result was 200 for 300, with status 0.

**Cause.** Any writable file whose place was its end counted as output.

**Fix.** Only a file that has changed does, or a C stream that was moved to its end and not read there. A unit that a later pass appends to is refused only if that has left a hole.

**Test.** `a_unit_that_was_read_to_its_end_must_be_rewound` in [streams.rs](../../tests/suite/streams.rs).
