# A `--report` that could not be written was found only at the end

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** The job ran, printed the error, and had status 0.

**Cause.** The launcher checked only that the folder exists.

**Fix.** It tries to write there, and refuses the job if it cannot. A write that fails later still leaves the status alone. The report is no result of the program's,
and a chain would run a finished forecast again for it. `a_report_that_cannot_be_written_does_not_fail_the_job` holds that.

**Test.** The row for `/proc/report.html`, in `crates/cli/tests/launcher/options.rs`.
