# An invalid call fails the valid call before it

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** A valid `MPI_Intercomm_create` fails on one rank, because a faster rank has already given the new communicator to a call that rejects it. That happened in the first round of 3 runs of 3, and in none of 1,000 rounds with a barrier between the calls.

**Cause.** An error closes the communicator for every call that is pending on it, whatever its place in the order.

**Still open.** No fix was tried. The error would have to name the first call that it concerns. A rank would then have to go on with earlier calls on a closed communicator, and still find faults in those.

**Test.** [invalid_call_fails_the_valid_one_before](../../tests/known/invalid_call_fails_the_valid_one_before/README.md) is expected to fail.
