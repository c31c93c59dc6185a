# Under `-fcheck=all` a recovery killed every survivor

Found by a model that wrote none of the code, testing the resilient loop. Case: `fortran_debug_build_cannot_recover`.

**How it showed.** Each ended with "Recursive call to nonrecursive procedure".

**Cause.** The jump left that check's flags set.

**Fix.** `mpifort` turns that one check off.

**Test.** `fortran_recovers_with_its_checks_a_static_runtime_or_the_address_sanitizer` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** Programs that `mpifort` builds lose it.
