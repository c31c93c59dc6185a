# `read (unit, pos=1)` met a false end after a recovery

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A model that set its place in every pass died of "End of file" at its first recovery. The first release had recovered.

**Cause.** Parking rewound the unit, and then moved it by `FSEEK`. That leaves the runtime's own count at 1, and it skips a seek to where it believes it is.

**Fix.** An empty `READ` with `POS=` sets the count too.

**Test.** `a_unit_with_stream_access_may_be_read_at_its_first_position` in [streams.rs](../../tests/suite/recovery/streams.rs).
