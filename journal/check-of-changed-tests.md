# A check of the changed tests

Checked by a model that wrote none of the changes. It read all changes to tests from ddb33aa3 to fa7e8800, and 1962c45d. It ran nothing.
Tests that only gained cases are left out. † marks what the authors' own lists omit.

## Weaker

| Test | What was lost | What to put back |
|---|---|---|
| The seven tests of left_out.rs that leave a victim out | They set `SHOAL_GATE=off`. The new default, which ends the victim in another way, is run only on one node | Keep those runs. In each, also run one act with the default: beside a spare, on several machines, under Hydra and Slurm, and in both cuts |
| `a_pipe_that_has_been_idle_since_the_checkpoint_may_be_polled` | It sets `SHOAL_PROOF=off`, since a right model now fails. So does the known issue's test, which stages another fault. Nothing runs this case with the check on | The old command, as a known issue. A passing run with the check on and only the first command. A line in the changelog |
| The habits `counts_restarts`, `steady_padding` and `diagnoses`, in proof.rs | Their verdicts follow [a deliberate change](two-excuses.md). But their faults all moved to step 19 † | `CRASHES=17` for the first two. For `diagnoses`, steps 12, 14 and 22 and the rehearsal, each refused or right. That model is right, so list its refusal in the changelog and the known issues |
| `a_job_that_saves_nothing_still_removes_what_its_origin_has_outdated` † | The test is new, but 96e2916d made its finished run an unfinished one, and gave no reason | The finished run with `SHOAL_RESUME=finished` as a second case, or the reason why that was wrong |

## Rightly following a deliberate change

| Test | The change of behaviour |
|---|---|
| A mapped file in a repeated set-up | It is shared again only from the first protect. Earlier stores are no longer tested, and the changelog warns of them |
| The habits `claims` and `drains` | A repeated `mkdir` or `unlinkat` is real. A known issue keeps the old demand on `mkdir`. `claims` now has a spare †, and one more fault |
| A crash before a loop that is never entered | With spares or a directory the program starts again. A new test has that outcome |
| HDF5 from before the loop, and its known issue | It is refused in the first pass. The known issue has become a rule, and is not mended |
| A stream to a pipe; NetCDF's and PnetCDF's define mode | A commit refuses these. The refusals of the pipe and of NetCDF are asserted |
| other_units.f90, other_runtime.c, and the text in install.rs | The set-up lasts until the first protect |
| The two tests of a Python script that writes before its imports | A late keeper refuses that. With the import first, the series must still be whole |
| The two tests of a finished job's checkpoint | `SHOAL_RESUME=on` is refused there, which is asserted |
| A failed write after a recovery | An unsaved last checkpoint fails the job. All ranks must still pass |
| Two tests of limping nodes, bench/faults.py, and the known issue of a move | Slow nodes are replaced only on request. A new test has the default |
| A job that resumes with another input | The check now stops it |
| The two unit tests of `Digest::difference` | It is gone, with its excuses |
| A program for Open MPI | It is refused on several ranks |
| The case `narrow` of kinds.F90 | It is mended, and its data is checked |
| The unit tests of `pair_off`, and of a variable that numbers the nodes | The caller counts the pairs. Circles replace runs, with a tighter bound |

## As strict, or stricter

| Test | Remark |
|---|---|
| The gate in a recovery by hand | It now runs with the default |
| The known issues of a spare's new file and a spare's command | Both are passing tests now |
| Three tests in soak.rs, and `so_does_one_long_scan` † | They must now pass |
| A resumed job's timer, monitors, `forgets_push` †, and one renamed test in proof.rs | The same or more is asserted |
| reach.rs, slabs.rs, birth.rs's other test, pacing's unit test †, connections.rs † | New interfaces, and the same assertions |
| The simulator † | Its oracles, limits and old seeds' draws are untouched. Its agents are briefed by the library's own code |
| records/model.c †, confirmed.c †, cluster.sh †, and the other programs | Their old cases do what they did |

Two of those three soak tests are single seeds, and may pass by chance: one vote takes 29.8 s of 30, and the other's cause was not traced. That is too little to drop the late vote from the known issues.

## The promises

None was taken back. rules.md is unchanged, and promises.md has only lost or narrowed exceptions.
But promise 6 says that every release's checkpoints resume, and `a_file_that_an_old_checkpoint_may_need_is_not_given_up` demands that one is refused. The changelog says so, and the known issues should too.
