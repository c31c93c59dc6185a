# Under Hydra, one crash costs more ranks if their wrappers do not `exec`

**Found by** a model that wrote none of the code, testing launchers. It is open, and [its test](../../tests/known/hydra_kills_the_wrappers_of_survivors) is expected to fail.

**How it shows.** With `sh -c './model; exit $?'` and one spare, one crash ends the job with "2 ranks are missing" (4 runs of 4, measured). With `trap : USR1` in the wrapper the job recovers.

**Cause.** With `-disable-auto-cleanup`, Hydra tells of each crash by SIGUSR1. Shoal ignores that in the rank, but it kills the wrapper.

**Why it stays.** A process cannot change what its parent does at a signal. Hydra would send none if a holder kept the crashed rank's socket open, but that holder [reads the socket](second_program_hangs_under_tolerant_hydra.md), which the rank needs until it ends. No other kind of holder was tried.
