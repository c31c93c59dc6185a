# A right datatype was refused for the kind of its base variable

Found by a model that wrote none of the code, testing Fortran. Case: `datatype_with_an_offset_is_refused`.

**How it showed.** `MPI_Bcast(time, 1, winds)` ended the job, though the data lay beyond `time`.

**Cause.** A datatype was held against its base variable wherever its data were.

**Fix.** It is only if its first byte lies in that variable.

**Test.** `in_every_binding_a_loosely_described_buffer_works_if_its_data_are_not_in_doubt` in [fortran.rs](../../tests/suite/interface/fortran.rs).
