# A close was taken for a read, and a rewind hid one

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A right model that closed its input at the end failed after a recovery. One that met the false end of a parked stream, and rewound, ended with a wrong total and status 0 (`parked_stream_that_is_rewound_at_its_end`).

**Cause.** The only evidence of a read was the stream's flag for the end of the file, which both calls wipe out.

**Fix.** A parked stream gets one newline as buffered input, in a page that is not mapped in. Only a read touches it, and the kernel remembers that. glibc's markers were rejected, since most seeks keep them.

**Test.** `a_stream_that_was_not_read_after_a_recovery_may_be_closed` and `rewinding_at_a_false_end_hides_no_read` in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** A page for each parked stream and recovery. A pass that rewinds only once it meets the end is now refused.

**Still open.** A stream that can be written would put its output in that page, so it keeps both flaws. A Fortran unit is [watched in another way](parked_unit_that_is_rewound_at_its_end.md).
