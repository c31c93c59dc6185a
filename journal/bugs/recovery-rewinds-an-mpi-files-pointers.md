# A recovery rewound the pointers of an MPI file

Cases: `recovery_rewinds_an_mpi_files_pointer`.

**Found by** a model that wrote none of the code.

**How it showed.** The set-up opened a series, and each step called `MPI_File_write`. After a crash the new records overwrote the first ones, with status 0.

**Cause.** A checkpoint had the places of descriptors, streams and units, but MPI keeps its pointers itself.

**Fix.** A commit saves each pointer at which the steps have written, and the first protect restores it. The shared one is the furthest that any rank has seen.

**Test.** `an_mpi_file_is_written_from_its_pointers_at_the_checkpoint` in [places.rs](../../tests/suite/recovery/places.rs).

**Cost.** One collective in a recovery for each file that is open for writing. A Rust program that uses the crate for files directly must still seek.
