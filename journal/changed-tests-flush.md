# Tests that changed with the commit's refusals

| Test | Change | Why |
|---|---|---|
| `a_commit_writes_out_a_stream_that_leads_to_a_pipe` | Its reader is now started by the job's script, and not by `popen`. The same series must result | A commit now refuses a pipe to the model's own child. The old program is in `a_commit_refuses_a_pipe_to_the_models_own_child` |
| `a_commit_flushes_netcdf_in_any_format_and_mode` | `classic,defining` must now be refused by name | Ending define mode unasked gave wrong fill values |
| `records/pnetcdf.c`, of the upstream suites | It ends the definition of its second file at once | The same |
| `a_file_that_a_library_has_made_before_the_loop_keeps_its_records` | HDF5's refusal has another text | It now comes in the first pass |
| `a_commit_from_c_flushes_another_compilers_units_or_else_is_refused` | Its unit gives the name `stdout`, and is opened after a protect | The name is stricter: such a unit was passed over. The set-up now lasts until the first protect |
| The refusal of flang's early unit, in install.rs | Another text, and `other_units.f90` protects a step before it opens its units | The same |
