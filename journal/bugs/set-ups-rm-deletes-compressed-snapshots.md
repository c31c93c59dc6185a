# A repeated set-up's `rm` and `mv` destroyed files that were on no list

Cases: `set_ups_rm_deletes_compressed_snapshots`, `set_ups_mv_destroys_the_previous_runs_archive`.

**Found by** a model that wrote none of the code, testing the new handling of a set-up's files.

**How it showed.** After one crash, `rm -f out/*` deleted snapshots that the steps' `gzip` had written, and `mv out old` overwrote the last run's archive. The status was 0. No release had it.

**Cause.** Only files that the model itself writes were linked into the store, and commands now really run.

**Fix.** If a set-up has waited for a child, a recovery also links what has come below the starting folder. See [the design's page](../set-ups-and-their-files.md).

**Test.** [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** Such a recovery walks that folder. A resume does not, and files elsewhere stay unguarded.
