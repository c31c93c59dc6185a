# After a recovery gfortran had an old position and length for a unit

Cases: `write_only_stream_unit_loses_its_place`, `direct_unit_forgets_its_records`.

**Found by** a model that wrote none of the code.

**How it showed.** A header counted 2 records of 3, with status 0. A direct unit could not read a committed record.

**Cause.** A stream unit counts its position apart from its file's. That was set by an empty `READ`, which a write-only unit refuses. A direct unit checks each read against the length that it saw at its `OPEN`.

**Fix.** An empty transfer with `POS=` and `REC=0` sets the position, and is then refused before it moves any data. An empty `WRITE` of the last record, to the file that is about to be dropped, sets the length. A first try wrote an empty line, which only a file that is about to be dropped can bear. `INQUIRE` now counts as an output's first use.

**Test.** `a_stream_unit_keeps_its_place_even_if_it_can_only_be_written` and the next in [places.rs](../../tests/suite/recovery/places.rs).

**Cost.** It leans on the order of libgfortran's checks, which was seen in version 12 only.
