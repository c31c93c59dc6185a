# Vacancies took most of the trace

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** With `--respawn`, the trace of four ranks' 10,000 barriers was cut.

**Cause.** The shares were dealt among all processes, those of the vacant nodes too.

**Fix.** Vacancies get no share.

**Test.** `vacancies_take_no_share_of_the_trace`, in [report.rs](../../tests/suite/diagnosis/report.rs).
