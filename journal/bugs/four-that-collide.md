# Four known issues in which two promises collide

Each was read again, and stays open. No code was tried, since each mend that we could think of breaks another promise.

| Case | The mend | What it would break |
|---|---|---|
| `finished_job_fails_in_finalize` | The launcher overlooks the error of a cut-off rank if another has finished well | That rank's program has had the error, and may have skipped writing its result. An error from `MPI_Finalize` must fail the job |
| `waitany_outlasts_a_finalized_peer` | Fail the request whose peer has left | A correct program looks the same until the polling rank sends, and then cancels that request |
| `fifth_shrink_is_refused` | Never refuse | The loop of recovery would [go round for ever](long-outage.md) |
| `cut_off_abort_ends_its_side` | End only the rank that aborts | It sees the same when nobody has gone on, and [must then end the job](acting-in-doubt.md) |
