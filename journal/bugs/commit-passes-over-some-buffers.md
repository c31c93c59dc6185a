# A commit passed over three kinds of buffer

Cases: `commit_flushes_one_of_two_hdf5_files`, `python_commit_skips_frozen_files`, `flang_commit_skips_a_file_called_stdout`.

**Found by** a model that wrote none of the code.

**How it showed.** Committed records were missing after one crash, with status 0.

**Cause.** HDF5's files were told apart by the names that they were opened by. Python's collector does not list what `gc.freeze` has frozen. Any unit of flang's with the name `stdout` was taken for the standard one.

**Fix.** Each of HDF5's files is flushed by its id, or else by those of all that is open in it. `H5Iget_file_id` would be quicker, but a static link leaves it out. Frozen objects are searched once for each freeze. Only units 0 and 6 are standard.

**Test.** `a_commit_flushes_all_of_hdf5s_files_of_one_name` and Python's in [buffers.rs](../../tests/suite/recovery/buffers.rs), and `a_commit_from_c_flushes_another_compilers_units_or_else_is_refused`.

**Cost.** That search freezes the objects that are alive at the time, too.
