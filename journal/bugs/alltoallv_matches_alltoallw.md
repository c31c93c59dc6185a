# `MPI_Alltoallv` matched `MPI_Alltoallw`

Found by a model that wrote none of the code, testing messages and collectives.

**How it showed.** Two ranks made different calls, and both succeeded.

**Cause.** Both had one name in the signature.

**Fix.** Alltoallw has its own, on intercommunicators too.

**Test.** `alltoallv_does_not_match_alltoallw`, in `tests/suite/collectives/uneven_counts.rs`.
