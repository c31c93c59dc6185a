# Tests that changed with the mends of plain programs

| Test | Change | Reason |
|---|---|---|
| `a_program_that_needs_open_mpis_library_runs_and_draws_one_warning`, now `..._is_refused_unless_it_has_one_rank` | Two ranks must be refused. One rank must run with the warning | [It ran as jobs of one](bugs/open-mpi-program-runs-as-jobs-of-one.md) |
| `assert_widened_reals_are_right_or_refused` | The case `narrow` must pass with the right data, where it had to be refused | [It is mended](bugs/real-4-as-widened-mpi-real-is-refused.md) |
| `the_slabs_of_one_run_cover_it_and_are_found_by_their_sums` | Builds its table of the new entries | The assertions are the same |
