# Rewinding a Fortran unit hid that it had been read where it was parked

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A model whose inflows repeat met the false end of a [parked](recovery-rewinds-a-stream.md) unit, rewound, and ended with a wrong total and status 0.

**Cause.** The commit looked for traces of a read, which `REWIND` and `CLOSE` wipe out.

**Fix.** A recovery gives the unit a copy of the runtime's table of functions, whose first use notes whether it is a read (`unit_watch.rs`). That needs no new link, and works with a static runtime.

**Test.** `neither_rewinding_nor_reopening_a_unit_hides_a_read` in [streams.rs](../../tests/suite/recovery/streams.rs). Its jobs were seen to fail without the fix.

**Cost.** About 100 bytes for each such unit and recovery. Shoal now depends on three private layouts of `libgfortran.so.5`, though only in a recovery: where a statement has its unit, where that has its stream, and the table.
Only gfortran 12 was tried.
