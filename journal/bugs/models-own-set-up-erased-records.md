# A file that the model's function opened before its protects lost its records

Found by a model that wrote none of the code. Cases: `open_in_the_models_set_up_erases_records`, `set_up_writes_over_records_by_mpi`, `exclusive_mpi_open_fails_after_a_crash`.

**How it showed.** The guide's own recipe, with `status='replace'`, had zeroes for all committed records after one crash. A history that the set-up filled by MPI was blanked.

**Cause.** Drafts ended where the loop began, and MPI's files had none.

**Fix.** [The files are set aside](../set-ups-and-their-files.md) until the first protect, whoever opens them.

**Test.** `the_models_own_set_up_may_begin_its_series_in_any_way`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** The first protect is collective.
