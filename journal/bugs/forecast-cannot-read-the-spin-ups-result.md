# A Fortran job could not read an earlier run's result

**Found by** a model that wrote none of the code.

**How it showed.** Two stages ran in one folder, each with its own checkpoint directory and `SHOAL_RESUME=on`. The second opened the first's result, and was told that it would overwrite it.

**Cause.** gfortran opens with `O_RDWR | O_CREAT`, and [the refusal of a mistyped directory](mistyped-directory-starts-afresh.md) counted finished runs.

**Fix.** It skips them.

**Test.** `a_run_that_has_finished_has_no_claim_on_its_series` in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** A mistyped directory after a finished run starts afresh. Such an `open` of an unfinished run's output, below the starting folder, is still refused, unless it says `action="read"`.
