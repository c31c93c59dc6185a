# Under AddressSanitizer a recovery killed every survivor

Found by a model that wrote none of the code, testing the resilient loop. Case: `address_sanitizer_kills_the_survivors`.

**How it showed.** It reported errors on Shoal's own stack.

**Cause.** It did not see the jump.

**Fix.** The jump calls `__asan_handle_no_return`, if that is there.

**Test.** `fortran_recovers_with_its_checks_a_static_runtime_or_the_address_sanitizer` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** None known.
